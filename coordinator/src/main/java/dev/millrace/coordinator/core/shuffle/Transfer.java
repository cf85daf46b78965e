package dev.millrace.coordinator.core.shuffle;

/** A download in progress, by which {@code mirror} gets a copy of {@code output}. */
record Transfer(MapOutputReplica output, OutputHolder mirror) {}
