package dev.millrace.coordinator.core.view;

/** A committed run that has a receipt. A job ID's runs are numbered from 1. */
public record RunSummary(
    int number, String user, long endEpochMillis, long inputRecords, long outputRecords) {}
