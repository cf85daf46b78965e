package dev.millrace.storage.hdfs;

import static dev.millrace.storage.hdfs.HdfsErrors.runHadoop;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.io.InputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.CryptoCodec;
import org.apache.hadoop.crypto.CryptoInputStream;
import org.apache.hadoop.crypto.CryptoOutputStream;
import org.apache.hadoop.fs.FileEncryptionInfo;
import org.apache.hadoop.hdfs.HdfsKMSUtil;

/** The decrypted key of a file in an encryption zone, where DataNodes store only ciphertext. */
final class FileCipher {
  private static final int BUFFER_BYTES = 8 << 10;

  private final Configuration configuration;
  private final FileEncryptionInfo encryption;
  private final byte[] key;

  FileCipher(Configuration configuration, FileEncryptionInfo encryption, byte[] key) {
    this.configuration = configuration;
    this.encryption = encryption;
    this.key = key;
  }

  /** Decrypts {@code stored}, which starts at {@code offset} in the file. */
  InputStream decryptInput(InputStream stored, long offset) throws IOException {
    return new CryptoInputStream(
        stored, createCodec(), BUFFER_BYTES, key, encryption.getIV(), offset);
  }

  StorageOutput encryptOutput(StoragePath path, StorageOutput stored) throws IOException {
    var encrypting =
        new CryptoOutputStream(stored, createCodec(), BUFFER_BYTES, key, encryption.getIV());
    return new StorageOutput() {
      @Override
      public void write(byte[] bytes, int offset, int length) throws StorageException {
        runHadoop(path, () -> encrypting.write(bytes, offset, length));
      }

      @Override
      public void finish() throws StorageException {
        runHadoop(path, encrypting::flush);
        stored.finish();
        runHadoop(path, encrypting::close);
      }

      @Override
      public void close() {
        stored.close();
      }
    };
  }

  /** Each stream closes its own codec. */
  private CryptoCodec createCodec() throws IOException {
    HdfsKMSUtil.getCryptoProtocolVersion(encryption); // Throws if it is not supported.
    return HdfsKMSUtil.getCryptoCodec(configuration, encryption);
  }
}
