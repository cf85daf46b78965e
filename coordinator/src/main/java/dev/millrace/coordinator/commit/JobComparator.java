package dev.millrace.coordinator.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.millrace.coordinator.core.event.StorageResult.Difference;
import dev.millrace.protocol.log.InputFileSummary;
import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobSubmitted;
import dev.millrace.protocol.log.JobTotals;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.protocol.security.Digests;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.InputFile;
import dev.millrace.storage.InputManifest;
import dev.millrace.storage.ListingScope;
import dev.millrace.storage.OutputListing;
import dev.millrace.storage.OutputPathChecker;
import dev.millrace.storage.Storage;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Compares storage with the record of a job whose submission has been repeated. */
record JobComparator(Storage storage, JobEnded job, ListingScope scope) {

  static InputManifest pinInputs(Storage storage, JobRequest request, ListingScope scope)
      throws StorageException {
    return InputManifest.pinInputs(
        storage,
        request.getInputUrisList().stream().map(StoragePath::parse).toList(),
        request.getAllowEmptyInput(),
        scope);
  }

  /** The digest is stored in the log, so its definition must not change. */
  static ByteString computeDigest(InputManifest manifest) {
    MessageDigest digest = Digests.createSha256();
    for (InputFile file : manifest.files()) {
      digest.update(
          (file.path()
                  + "\0"
                  + file.fileId()
                  + " "
                  + file.length()
                  + " "
                  + file.modificationTimeNanos()
                  + "\0")
              .getBytes(UTF_8));
    }
    return ByteString.copyFrom(digest.digest());
  }

  Difference findDifference() throws StorageException {
    StoragePath output =
        OutputPathChecker.resolveOutput(
            storage, StoragePath.parse(job.getSubmission().getRequest().getOutputUri()));
    boolean isSamePath = output.toString().equals(job.getSubmission().getPlan().getOutputUri());
    if (job.getCommitted()) {
      Optional<String> identity = storage.findIdentity(output);
      if (identity.isEmpty()) {
        return Difference.OUTPUT_DELETED;
      }
      if (!isSamePath
          || !(job.getOutputIdentity().isEmpty() || job.getOutputIdentity().equals(identity.get()))
          || !hasOriginalParts(output)) {
        return Difference.OUTPUT_CHANGED;
      }
    } else if (!isSamePath) {
      return Difference.OUTPUT_CHANGED;
    }
    // An input that has become empty has changed. Whether it may be empty is for the new request.
    JobRequest request =
        job.getSubmission().getRequest().toBuilder().setAllowEmptyInput(true).build();
    return isSameInput(pinInputs(storage, request, scope))
        ? Difference.NONE
        : Difference.INPUT_CHANGED;
  }

  private boolean hasOriginalParts(StoragePath output) throws StorageException {
    OutputListing listing = OutputListing.listOutput(storage, output);
    if (!job.getOutputDigest().isEmpty()) {
      return job.getOutputDigest().equals(listing.computeDigest());
    }
    // The log is of version 1 or 2, or was restored from before the commit.
    List<FileStatus> parts = listing.listParts();
    if (parts.stream().anyMatch(this::wasModifiedAfterCommit)) {
      return false;
    }
    JobTotals totals = job.getTotals();
    int taskCount = totals.getReducerCount() > 0 ? totals.getReducerCount() : totals.getMapCount();
    if (totals.getFinishedMapCount() + totals.getFinishedReducerCount()
        < totals.getMapCount() + totals.getReducerCount()) {
      return true; // A restored log has no totals to compare.
    }
    // Version 1 of the log has no identity, and one file for each task.
    return parts.size()
            == (job.getOutputIdentity().isEmpty() ? taskCount : totals.getOutputFileCount())
        && parts.stream().mapToLong(FileStatus::length).sum() == totals.getOutputBytes();
  }

  private boolean wasModifiedAfterCommit(FileStatus part) {
    return TimeUnit.NANOSECONDS.toMillis(part.modificationTimeNanos()) > job.getEndEpochMillis();
  }

  private boolean isSameInput(InputManifest manifest) {
    JobSubmitted submission = job.getSubmission();
    if (!submission.getPlan().getInputDigest().isEmpty()) {
      return submission.getPlan().getInputDigest().equals(computeDigest(manifest));
    }
    // Version 1 of the log keeps only the paths and lengths of an ended job's input.
    Map<String, Long> lengthsByUri =
        job.getInputFilesList().stream()
            .collect(Collectors.toMap(InputFileSummary::getUri, InputFileSummary::getLength));
    return manifest.files().size() == lengthsByUri.size()
        && manifest.files().stream()
            .allMatch(
                file ->
                    lengthsByUri.getOrDefault(file.path().toString(), -1L) == file.length()
                        && TimeUnit.NANOSECONDS.toMillis(file.modificationTimeNanos())
                            <= submission.getSubmitEpochMillis());
  }
}
