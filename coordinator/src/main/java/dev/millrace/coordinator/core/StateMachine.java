package dev.millrace.coordinator.core;

import dev.millrace.coordinator.core.event.Effects;
import dev.millrace.coordinator.core.event.Event;
import dev.millrace.protocol.log.LogRecord;
import java.util.List;
import java.util.random.RandomGenerator;

/** The entry point of the core. */
public final class StateMachine {
  /** The interval at which the caller applies {@link Event.Tick}. */
  public static final int TICK_INTERVAL_MILLIS = 20;

  /** Creates an empty standby. In production {@code random} must be a {@code SecureRandom}. */
  public StateMachine(CoreConfig config, RandomGenerator random) {}

  /** Applies one record of a snapshot or of the log. Allowed only before {@link #becomeLeader}. */
  public void replay(LogRecord record) {}

  /** Starts the next epoch. The caller has fenced the log and replayed all of it. */
  public void becomeLeader(long nowMillis) {}

  /** Applies one event. {@code nowMillis} approximates Unix time and never decreases. */
  public void apply(Event event, long nowMillis) {}

  /** Runs the scheduler and returns the effects of all events since the previous call. */
  public Effects takeEffects() {
    return new Effects(List.of(), List.of());
  }

  /** Returns records that replace all that were replayed or returned by {@link #takeEffects}. */
  public List<LogRecord> createSnapshot() {
    return List.of();
  }
}
