package dev.millrace.worker.core;

/**
 * The receivers of the state machine's commands. No command blocks. A command's callback is called
 * later, as an event of its own.
 */
public record Environment(
    EventTime time, Disks disks, ExecutorStarter executors, Installer installer, Shuffle shuffle) {}
