package dev.millrace.coordinator.server;

import dev.millrace.protocol.message.TaskKind;

/** What the user code of one attempt wrote to stdout and stderr. */
public record AttemptLog(TaskKind kind, int taskIndex, int epoch, int number, String text) {}
