package dev.millrace.coordinator.core.event;

import dev.millrace.protocol.log.LogRecord;
import java.util.List;

/**
 * The output of the state machine.
 *
 * @param records to append to the log in order, and to confirm with {@link Event.LogDurable}
 * @param commands to execute at once; the core holds back those that depend on an unconfirmed
 *     record
 */
public record Effects(List<LogRecord> records, List<Command> commands) {}
