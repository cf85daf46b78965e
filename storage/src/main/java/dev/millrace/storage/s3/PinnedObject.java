package dev.millrace.storage.s3;

import dev.millrace.storage.InputChangedException;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.TransferMeter;
import java.util.concurrent.atomic.AtomicReference;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/** One version of an object. If the manifest has no ETag, the first reply's counts. Thread-safe. */
final class PinnedObject {
  final StoragePath path;
  final TransferMeter meter;
  private final S3Storage storage;
  private final long length;
  private final AtomicReference<String> entityTag;

  PinnedObject(S3Storage storage, InputFile file, TransferMeter meter) {
    this.storage = storage;
    this.meter = meter;
    path = file.path();
    length = file.length();
    entityTag = new AtomicReference<>(file.fileId());
  }

  boolean isThrottled() {
    return HedgePolicy.READS.isThrottled();
  }

  /** Returns the body of a range that is not empty. The reply is checked, as is the request. */
  ResponseInputStream<GetObjectResponse> openBody(long offset, long endOffset)
      throws StorageException {
    String range = offset + "-" + (endOffset - 1);
    String knownTag = String.valueOf(entityTag.get());
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(path.authority())
            .key(S3Storage.getKey(path))
            .range("bytes=" + range)
            .ifMatch(knownTag.isEmpty() ? null : '"' + knownTag + '"')
            .build();
    ResponseInputStream<GetObjectResponse> body;
    try {
      body =
          S3Requests.sendHedged(path, HedgePolicy.READS, () -> storage.client.getObject(request));
    } catch (PathNotFoundException _) {
      throw new InputChangedException(path, "it no longer exists");
    } catch (PathExistsException _) {
      throw new InputChangedException(path, "another object replaced it");
    }
    String actualTag = S3Storage.unquote(body.response().eTag());
    if (!actualTag.equals(entityTag.updateAndGet(tag -> tag.isEmpty() ? actualTag : tag))) {
      body.abort();
      throw new InputChangedException(path, "another object replaced it");
    }
    String expectedRange = "bytes " + range + "/" + length;
    if (!expectedRange.equals(body.response().contentRange())) {
      body.abort();
      throw new StorageException(
          "Cannot read %s: expected the Content-Range %s, but S3 answered %s"
              .formatted(path, expectedRange, body.response().contentRange()));
    }
    return body;
  }
}
