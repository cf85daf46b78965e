/**
 * Names of tables, the settings of catalogs and of table outputs, and their messages. It uses none
 * of Iceberg's classes and does no I/O, so clients and executors use it too.
 */
@NullMarked
package dev.millrace.table.catalog;

import org.jspecify.annotations.NullMarked;
