/**
 * Scans and commits of Iceberg tables. Only this package uses Iceberg's libraries, on a
 * coordinator's storage threads or in a sequential run, and only for a job that names a table.
 */
@NullMarked
package dev.millrace.table.iceberg;

import org.jspecify.annotations.NullMarked;
