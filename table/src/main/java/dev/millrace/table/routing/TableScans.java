package dev.millrace.table.routing;

import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.FileSystem;
import dev.millrace.table.TableScan;
import dev.millrace.table.catalog.CatalogSettings;
import dev.millrace.table.iceberg.IcebergScan;

/** Chooses the implementation of {@link TableScan} for the coordinator and the command line. */
public final class TableScans {
  private TableScans() {}

  /** Returns a scan with the rights of {@code storage}, which stays the caller's to close. */
  public static TableScan createScan(FileSystem storage) {
    return new IcebergScan(storage, CatalogSettings.LOCAL, JobRequest.getDefaultInstance());
  }
}
