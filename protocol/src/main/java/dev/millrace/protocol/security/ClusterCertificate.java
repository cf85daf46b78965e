package dev.millrace.protocol.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** The self-signed certificate that all coordinators present, and that workers and clients pin. */
public final class ClusterCertificate {
  /** The certificate in PEM format. Public; needed by workers and clients. */
  public static final String CERTIFICATE_FILE_NAME = "cluster.crt";

  /** The certificate and its private key. Needed only by coordinators. */
  public static final String KEY_STORE_FILE_NAME = "coordinator.p12";

  private static final String ALIAS = "millrace";
  // PKCS #12 requires a password. The file's mode is what protects the key.
  private static final String PASSWORD = "millrace";
  private static final String TLS_VERSION = "TLSv1.3";

  private ClusterCertificate() {}

  /**
   * Creates the key store and the certificate in {@code directory}, unless they exist.
   *
   * @param hosts coordinator names or addresses besides loopback, for clients such as browsers that
   *     verify host names; a client that pins the certificate does not need them
   */
  public static void generateIfAbsent(Path directory, List<String> hosts) throws IOException {
    PrivateFiles.createDirectories(directory);
    Path keyStoreFile = directory.resolve(KEY_STORE_FILE_NAME);
    Path certificateFile = directory.resolve(CERTIFICATE_FILE_NAME);
    if (Files.exists(certificateFile)) {
      return;
    }
    if (!Files.exists(keyStoreFile)) {
      PrivateFiles.writeFile(keyStoreFile, generateKeyStore(directory, hosts));
    }
    try {
      byte[] encoded = loadKeyStore(keyStoreFile).getCertificate(ALIAS).getEncoded();
      String text =
          "-----BEGIN CERTIFICATE-----\n"
              + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded)
              + "\n-----END CERTIFICATE-----\n";
      PrivateFiles.writeFile(certificateFile, text.getBytes(US_ASCII));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the key store " + keyStoreFile + ": " + e, e);
    }
  }

  /** Returns a client context that accepts exactly the certificate in {@code certificateFile}. */
  public static SSLContext createPinnedContext(Path certificateFile) throws IOException {
    requireFile(certificateFile);
    try (InputStream input = Files.newInputStream(certificateFile)) {
      Certificate certificate = CertificateFactory.getInstance("X.509").generateCertificate(input);
      SSLContext context = SSLContext.getInstance(TLS_VERSION);
      context.init(null, new TrustManager[] {new PinnedTrustManager(certificate)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the certificate " + certificateFile + ": " + e, e);
    }
  }

  static SSLContext createServerContext(Path directory) throws IOException {
    Path keyStoreFile = directory.resolve(KEY_STORE_FILE_NAME);
    try {
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(loadKeyStore(keyStoreFile), PASSWORD.toCharArray());
      SSLContext context = SSLContext.getInstance(TLS_VERSION);
      context.init(factory.getKeyManagers(), new TrustManager[0], null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the key store " + keyStoreFile + ": " + e, e);
    }
  }

  private static KeyStore loadKeyStore(Path file) throws IOException, GeneralSecurityException {
    requireFile(file);
    return KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
  }

  private static void requireFile(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException("a connection off loopback needs TLS, but " + file + " is missing");
    }
  }

  /** Runs keytool, because the JDK has no API that signs a certificate. */
  private static byte[] generateKeyStore(Path directory, List<String> hosts) throws IOException {
    StringBuilder names = new StringBuilder("SAN=dns:localhost,ip:127.0.0.1");
    for (String host : hosts) {
      names.append(host.matches("[0-9.]+|.*:.*") ? ",ip:" : ",dns:").append(host);
    }
    Path privateDirectory = Files.createTempDirectory(directory, ".new-");
    Path file = privateDirectory.resolve(KEY_STORE_FILE_NAME);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-alias", ALIAS, "-dname", "CN=Millrace", "-ext", names.toString()));
    command.addAll(List.of("-startdate", "-1d", "-validity", "3650"));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException("keytool could not generate the certificate: " + output.strip());
      }
      return Files.readAllBytes(file);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(privateDirectory);
    }
  }
}
