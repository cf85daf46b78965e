package dev.millrace.api;

/**
 * Receives the rows of the key being reduced. Each call writes one row: the key, a tab, the value
 * and a line feed. A record is written as its components, separated by tabs. A line feed in any
 * text, or a tab in a record component, fails the task.
 */
public interface Output {
  /** Writes a row that holds only the key. */
  void write();

  void write(long value);

  default void write(double value) {
    write((Object) value);
  }

  /** Writes a float; without this overload 0.1f would be widened to 0.10000000149011612. */
  default void write(float value) {
    write((Object) value);
  }

  /** Writes a character as text; without this overload it would be widened to a number. */
  default void write(char value) {
    write(String.valueOf(value));
  }

  /** Writes a row that holds only the key, because a {@code Void} has no column. */
  default void write(Void value) {
    write();
  }

  /** Writes a value of any type that {@link Mapper} lists, not only the job's value type. */
  void write(Object value);

  /** Writes one row of several columns, as if they were the components of a record. */
  void write(Object first, Object second, Object... remaining);

  /** The same as {@link JobContext#getCounter}. */
  Counter getCounter(String name);
}
