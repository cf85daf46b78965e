// The parts of the job page that are functions of the job's status or report.
import {
  createBadge,
  createCard,
  createElement,
  createMeter,
  createNotice,
  createStatistic,
  createTable,
  getTone,
  isActive,
} from "./components.js";
import {
  formatAttemptName,
  formatBytes,
  formatCount,
  formatDuration,
  formatTasks,
  formatTime,
} from "./format.js";

export const HIDDEN_TEXT = "Visible to the job's owner and administrators.";

export function createHeading(job, actions) {
  const facts = [
    job.id,
    job.user,
    `priority ${job.priority}`,
    `submitted ${formatTime(job.submitEpochMillis)}`,
    job.deadlineEpochMillis && `deadline ${formatTime(job.deadlineEpochMillis)}`,
  ];
  return [
    createElement(
      "div",
      createElement(
        "div.row",
        createElement("h1", job.name),
        createBadge(job.state),
        createElement("span.spacer"),
        actions,
      ),
      createElement("div.muted", facts.filter(Boolean).join(" · ")),
    ),
    isActive(job) && createMeter(job.progress, getTone(job.state)),
  ];
}

export function createNotices(job) {
  const skew = job.skewedPartition;
  return [
    job.failure && createNotice("danger", "Failed", createElement("pre", job.failure)),
    job.atRisk &&
      createNotice(
        "warning",
        isActive(job) ? "Deadline at risk" : "Deadline missed",
        formatTime(job.deadlineEpochMillis),
      ),
    job.waitingFor && createNotice("accent", "Waiting for", job.waitingFor),
    skew &&
      createNotice(
        "warning",
        "Skew",
        `Partition ${skew.index} has ${formatBytes(skew.shuffleBytes)}. Its heaviest key, ${skew.heaviestKey}, has ${formatCount(skew.heaviestKeyRecords)} records.`,
      ),
    job.totals.badRecords > 0 &&
      createNotice(
        "warning",
        `Bad records skipped: ${formatCount(job.totals.badRecords)}`,
        job.badRecordsUri,
      ),
    job.warnings.map((warning) => createNotice("warning", "Warning", warning)),
  ];
}

export function createStatistics(job) {
  const { totals, estimatedEndEpochMillis, endEpochMillis } = job;
  const finish = endEpochMillis
    ? `ended ${formatTime(endEpochMillis)}`
    : estimatedEndEpochMillis && `ends about ${formatTime(estimatedEndEpochMillis)}`;
  const createTasks = (label, tasks) =>
    createStatistic(
      label,
      formatTasks(tasks),
      isActive(job) ? `${formatCount(tasks.running)} running` : "finished",
    );
  const createVolume = (label, bytes, records) =>
    createStatistic(label, formatBytes(bytes), `${formatCount(records)} records`);
  return createElement(
    "div.statistics",
    createStatistic("Elapsed", formatDuration(job.elapsedMillis), finish),
    createTasks("Maps", job.maps),
    createTasks("Reduces", job.reduces),
    createVolume("Input", totals.inputBytes, totals.inputRecords),
    createVolume("Shuffle", totals.shuffleBytes, totals.shuffleRecords),
    createVolume("Output", totals.outputBytes, totals.outputRecords),
  );
}

export function createReconciliation({ status, reconciliation: totals }) {
  const rows = [
    ["Input bytes", formatCount(totals.plannedInputBytes), formatCount(totals.readInputBytes)],
    ["Shuffle records", formatCount(totals.producedRecords), formatCount(totals.consumedRecords)],
    ["Shuffle bytes", formatCount(totals.producedBytes), formatCount(totals.consumedBytes)],
    [
      "Checksum",
      createElement("code", totals.producedChecksum),
      createElement("code", totals.consumedChecksum),
    ],
  ];
  const columns = [
    ["", (row) => row[0]],
    ["Expected", (row) => row[1], "numeric"],
    ["Consumed", (row) => row[2], "numeric"],
  ];
  const badge = totals.balanced
    ? createBadge("BALANCED", "success")
    : createBadge(isActive(status) ? "PENDING" : "INCOMPLETE");
  return createCard(["Reconciliation ", badge], createTable(columns, rows));
}

export function createPhaseTimes(job) {
  const longestFirst = Object.entries(job.phaseMillis).sort(
    (first, second) => second[1] - first[1],
  );
  const totalMillis = Object.values(job.phaseMillis).reduce((sum, millis) => sum + millis, 0);
  const columns = [
    ["Phase", ([name]) => name],
    ["Share", ([, millis]) => createMeter(millis / totalMillis)],
    ["All tasks", ([, millis]) => formatDuration(millis), "numeric"],
  ];
  return createCard("Task time", createTable(columns, longestFirst, "No task has finished.", 5));
}

export function createCounters(job, isVisible) {
  const emptyText = isVisible ? "The job has no counters." : HIDDEN_TEXT;
  const columns = [
    ["Name", ([name]) => name],
    ["Value", ([, value]) => formatCount(value), "numeric"],
  ];
  return createCard("Counters", createTable(columns, Object.entries(job.counters), emptyText));
}

export function createFileList({ status, inputFiles, skippedInputUris }) {
  const columns = [
    ["Input file", (file) => file.uri],
    ["Size", (file) => (file.skipped ? "skipped" : formatBytes(file.length)), "numeric"],
  ];
  const rows = [...inputFiles, ...skippedInputUris.map((uri) => ({ uri, skipped: true }))];
  return createCard(
    "Files",
    createElement("div", "Output: ", createElement("code", status.outputUri)),
    createTable(columns, rows, "None.", 8),
  );
}

export function createErrors(job) {
  const columns = [
    ["Attempt", formatAttemptName],
    ["Worker", (attempt) => attempt.workerId],
    ["Error", (attempt) => createElement("pre", attempt.message)],
  ];
  return (
    job.recentFailures.length > 0 &&
    createCard("Recent errors", createTable(columns, job.recentFailures))
  );
}

export function createLogTable(logs) {
  const columns = [
    ["Attempt", formatAttemptName],
    ["Output", (log) => createElement("pre", log.text)],
  ];
  return createTable(columns, logs, "No task output.", 50);
}
