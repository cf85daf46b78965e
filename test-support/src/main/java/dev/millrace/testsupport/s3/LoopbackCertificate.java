package dev.millrace.testsupport.s3;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ServerSocketFactory;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** A new self-signed certificate for 127.0.0.1. */
final class LoopbackCertificate {
  private static final char[] PASSWORD = "password".toCharArray();

  private final KeyStore store;
  private final Path pemFile;

  LoopbackCertificate(Path directory) throws Exception {
    Path keyFile = Files.createDirectories(directory).resolve("proxy.p12");
    Files.deleteIfExists(keyFile);
    List<String> command =
        new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/keytool"));
    command.addAll(
        List.of(
            "-genkeypair -alias proxy -keyalg EC -dname CN=localhost -ext san=ip:127.0.0.1,dns:localhost -storepass password -keystore"
                .split(" ")));
    command.add(keyFile.toString());
    if (new ProcessBuilder(command).start().waitFor() != 0) {
      throw new IOException("keytool failed: " + command);
    }
    store = KeyStore.getInstance(keyFile.toFile(), PASSWORD);
    pemFile = directory.resolve("proxy.pem").toAbsolutePath();
    Files.writeString(
        pemFile,
        "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
            .formatted(
                Base64.getMimeEncoder()
                    .encodeToString(store.getCertificate("proxy").getEncoded())));
  }

  Path getPemFile() {
    return pemFile;
  }

  ServerSocketFactory createFactory() throws Exception {
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(store, PASSWORD);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return context.getServerSocketFactory();
  }
}
