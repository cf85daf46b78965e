package dev.millrace.coordinator.commit;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.file.FileStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Local storage whose reads of file content fail, as they do on HDFS without an intact replica. */
public final class UnreadableStorage {
  private UnreadableStorage() {}

  public static FileSystem createStorage(StorageException failure) {
    var files = new FileStorage();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches("openFile|openRange|readFile")) {
            throw failure;
          }
          try {
            return method.invoke(files, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (FileSystem)
        Proxy.newProxyInstance(
            FileSystem.class.getClassLoader(), new Class<?>[] {FileSystem.class}, handler);
  }
}
