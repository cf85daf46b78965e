package dev.millrace.coordinator.core.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A user token, without its secret. */
public record TokenView(
    String id,
    String user,
    boolean administrator,
    boolean monitoring,
    int maxPriority,
    long issueEpochMillis,
    @Nullable List<String> queues) {}
