package dev.millrace.coordinator.commit;

import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.file.FileStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;

/** Local storage whose reads of file content fail, as they do on HDFS without an intact replica. */
public final class UnreadableStorage {
  private UnreadableStorage() {}

  public static Storage createStorage(StorageException failure) {
    var files = new FileStorage();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches("openFile|readFile")) {
            throw failure;
          }
          try {
            return method.invoke(files, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        };
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, handler);
  }
}
