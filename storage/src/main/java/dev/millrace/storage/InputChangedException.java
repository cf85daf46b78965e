package dev.millrace.storage;

/** An input file no longer matches the manifest that was pinned at submission. */
public final class InputChangedException extends StorageException {
  public InputChangedException(StoragePath path, String difference) {
    super("Input file " + path + " changed after the job was submitted: " + difference);
  }
}
