package dev.millrace.storage.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.file.FileStorage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has a fake NameNode that refuses the first attribute. */
class InlineFilesTest {
  @TempDir Path directory;

  @Test
  void usesAttributesAgainAfterSafeMode() throws IOException {
    StoragePath file = StoragePath.of(directory.resolve("batch"));
    InlineFiles files = createFiles("Cannot set XAttr on /batch. Name node is in safe mode.");
    assertThatThrownBy(() -> files.tryPublishFile(file, new byte[1]))
        .isInstanceOf(StorageUnavailableException.class);
    assertThat(files.tryPublishFile(file, new byte[1])).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"The XAttr is too big.", "The XAttr operation has been rejected."})
  void publishesNothingIfTheSettingsRefuseAnAttribute(String reason) throws IOException {
    StoragePath file = StoragePath.of(directory.resolve("batch"));
    assertThat(createFiles(reason).tryPublishFile(file, new byte[1])).isFalse();
    assertThat(directory).isEmptyDirectory();
  }

  private static InlineFiles createFiles(String reason) throws IOException {
    var hasRefused = new AtomicBoolean();
    var nameNode =
        (ClientProtocol)
            Proxy.newProxyInstance(
                ClientProtocol.class.getClassLoader(),
                new Class<?>[] {ClientProtocol.class},
                (_, method, _) -> {
                  if (method.getName().equals("setXAttr") && !hasRefused.getAndSet(true)) {
                    throw new RemoteException(IOException.class.getName(), reason);
                  }
                  return null;
                });
    var configuration = new Configuration();
    return new InlineFiles(
        new FileStorage(),
        new HdfsClient(new DFSClient(null, nameNode, configuration, null), configuration));
  }
}
