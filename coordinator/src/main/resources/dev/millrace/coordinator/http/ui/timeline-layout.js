// Assigns each attempt a category and a lane. A worker has one lane for each concurrent attempt.

/** In drawing order, so that rare events lie on top. Each key is also a color in style.css. */
export const CATEGORY_LABELS = {
  queued: "Queued",
  map: "Map",
  reduce: "Reduce",
  cancelled: "Cancelled or preempted",
  retry: "Retry or rerun",
  verification: "Verification",
  backup: "Backup",
  lost: "Lost",
  failed: "Failed",
};

/** Such an attempt has finished, but is CANCELLED because only one attempt of a task succeeds. */
export const isVerificationReference = ({ state, message }) =>
  state === "CANCELLED" && message === "Its digest was kept for verification";

function categorizeAttempt(attempt) {
  const { kind, reason, state } = attempt;
  if (state === "RUNNING" && attempt.phase === "WAITING_IN_GROUP") return "queued";
  if (state === "FAILED") return "failed";
  if (state === "LOST" || state === "OUTPUT_LOST") return "lost";
  if (reason === "VERIFICATION" || isVerificationReference(attempt)) return "verification";
  if (reason === "BACKUP" || reason === "SLOW_SOURCE") return "backup";
  if (state === "CANCELLED" || state === "PREEMPTED") return "cancelled";
  return reason === "FIRST" ? kind.toLowerCase() : "retry";
}

/** Returns bars whose start and end are milliseconds since the job's submission. */
export function layOutAttempts(job, attempts) {
  const attemptsByWorker = Map.groupBy(attempts, (attempt) => attempt.workerId);
  const workerIds = [...attemptsByWorker.keys()].sort(
    new Intl.Collator("en", { numeric: true }).compare,
  );
  const bars = [];
  const workers = [];
  let laneCount = 0;
  for (const id of workerIds) {
    const laneEnds = [];
    for (const attempt of attemptsByWorker
      .get(id)
      .sort((first, second) => first.startEpochMillis - second.startEpochMillis)) {
      const start = attempt.startEpochMillis - job.submitEpochMillis;
      const end = attempt.endEpochMillis
        ? attempt.endEpochMillis - job.submitEpochMillis
        : job.elapsedMillis;
      const freeIndex = laneEnds.findIndex((laneEnd) => laneEnd <= start);
      const index = freeIndex < 0 ? laneEnds.length : freeIndex;
      laneEnds[index] = end;
      bars.push({
        attempt,
        start,
        end,
        lane: laneCount + index,
        category: categorizeAttempt(attempt),
      });
    }
    workers.push({ id, centerLane: laneCount + laneEnds.length / 2 });
    laneCount += laneEnds.length;
  }
  const groups = Map.groupBy(bars, (bar) => bar.category);
  const categories = Object.keys(CATEGORY_LABELS).filter((category) => groups.has(category));
  return {
    workers,
    laneCount,
    barsByCategory: categories.map((category) => [category, groups.get(category)]),
  };
}
