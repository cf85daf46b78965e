package dev.millrace.runtime.javajob;

import dev.millrace.api.Counter;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskCounters;
import dev.millrace.format.record.TaskFailure;
import java.util.HashMap;
import java.util.Map;

/** One job instance's counters, which can discard what the current input record added. */
final class Counters {
  private final TaskGuard guard;
  private final Thread taskThread = Thread.currentThread();
  private final Map<String, RevertibleCounter> counters = new HashMap<>();
  private long recordNumber;

  private final class RevertibleCounter implements Counter {
    private final String name;
    private long total;
    private long totalBeforeRecord;
    private long lastRecordNumber;

    RevertibleCounter(String name) {
      this.name = name;
    }

    @Override
    public void add(long amount) {
      checkThread();
      guard.recordProgress();
      if (lastRecordNumber != recordNumber) {
        lastRecordNumber = recordNumber;
        totalBeforeRecord = total;
      }
      try {
        total = Math.addExact(total, amount);
      } catch (ArithmeticException _) {
        throw guard.recordFailure(TaskFailure.forCounterOverflow(name));
      }
    }
  }

  Counters(TaskGuard guard) {
    this.guard = guard;
  }

  Counter getCounter(String name) {
    checkThread();
    Counter counter = counters.get(name);
    return counter != null ? counter : createCounter(name);
  }

  private Counter createCounter(String name) {
    try {
      TaskCounters.checkNewCounter(name, counters.size());
    } catch (TaskFailure failure) {
      throw guard.recordFailure(failure);
    }
    var counter = new RevertibleCounter(name);
    counters.put(name, counter);
    return counter;
  }

  /** Unlike output, counters remain usable in tearDown, after the guard has revoked access. */
  private void checkThread() {
    if (!taskThread.equals(Thread.currentThread())) {
      guard.checkAccess();
    }
  }

  void startRecord() {
    recordNumber++;
  }

  void discardRecord() {
    for (RevertibleCounter counter : counters.values()) {
      if (counter.lastRecordNumber == recordNumber) {
        counter.total = counter.totalBeforeRecord;
      }
    }
  }

  void addTo(TaskContext context) {
    for (Map.Entry<String, RevertibleCounter> entry : counters.entrySet()) {
      context.getCounters().addToCounter(entry.getKey(), entry.getValue().total);
    }
  }
}
