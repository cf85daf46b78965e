import { callApi, formatJson } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createFilter,
  createLink,
  createNotice,
  createTable,
  isActive,
  matchesFilter,
  PagedTable,
  updateChildren,
} from "./components.js";
import { formatAttemptName, formatBytes, formatCount, formatTime } from "./format.js";
import { canActAsOwner, JobActions } from "./job-actions.js";
import * as sections from "./job-sections.js";
import { PartitionChart } from "./partition-chart.js";
import { Timeline } from "./timeline.js";

const FILE_PAGE_SIZE = 200;
const LOG_PAGE_SIZE = 50;

const INPUT_COLUMNS = [
  ["File", (file) => file.uri],
  ["Size", (file) => (file.skipped ? "skipped" : formatBytes(file.length)), "numeric"],
];

const OUTPUT_COLUMNS = [
  ["File", (file) => file.path],
  ["Records", (file) => formatCount(file.recordCount), "numeric"],
  ["Size", (file) => formatBytes(file.length), "numeric"],
  ["CRC32C", (file) => createElement("code", file.crc32c), "numeric"],
];

const LOG_COLUMNS = [
  ["Attempt", (log) => [formatAttemptName(log), " ", log.hasFailed && createBadge("FAILED")]],
  ["Output", (log) => createElement("pre", log.text)],
];

/** Puts the logs of failed attempts first, and among them the latest. */
function orderLogs(logs, attempts) {
  const failureTimes = new Map(
    attempts
      .filter((attempt) => attempt.state === "FAILED")
      .map((attempt) => [formatAttemptName(attempt), attempt.endEpochMillis]),
  );
  const getFailureTime = (log) => failureTimes.get(formatAttemptName(log)) ?? 0;
  return logs
    .map((log) => ({ ...log, hasFailed: getFailureTime(log) > 0 }))
    .sort((first, second) => getFailureTime(second) - getFailureTime(first));
}

function downloadReport(report) {
  const text = formatJson(report);
  const href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  Object.assign(createElement("a"), { href, download: `${report.status.id}-report.json` }).click();
  URL.revokeObjectURL(href);
}

function createRunList(path, runs) {
  const columns = [
    ["Run", (run) => createLink(`#${path}/${run.number}`, `Run ${run.number}`)],
    ["User", (run) => run.user],
    ["Committed", (run) => formatTime(run.endEpochMillis)],
    ["Input records", (run) => formatCount(run.inputRecords), "numeric"],
    ["Output records", (run) => formatCount(run.outputRecords), "numeric"],
  ];
  return runs.length > 0 && createCard("Committed runs", createTable(columns, runs.toReversed()));
}

function createProvenance({ provenance }) {
  if (!provenance) return null;
  const listRows = (label, values) =>
    Object.entries(values).map(([name, value]) => [`${label} ${name}`, value]);
  const columns = [
    ["Name", ([name]) => name],
    ["Value", ([, value]) => createElement("code", value)],
  ];
  const rows = [
    ...listRows("Snapshot of", provenance.inputSnapshots),
    ...listRows("SHA-256 of", provenance.fileChecksums),
    ...listRows("Parameter", provenance.parameters),
  ];
  return rows.length > 0 && createCard("Code and parameters", createTable(columns, rows));
}

/** Shows the job's latest run, or with a `runNumber` the receipt of that committed run. */
export function createJobPage(jobId, caller, runNumber) {
  const path = `/jobs/${encodeURIComponent(jobId)}`;
  const runList = createElement("div.runs");
  const content = Object.assign(createElement("div.stack"), { hidden: true });
  let runsVersion = null;
  const heading = createElement("div.spacer");
  const actions = new JobActions(path, caller);
  const overview = createElement("div.stack");
  const timeline = new Timeline();
  const partitionChart = new PartitionChart();
  const measurements = createElement("div.contents");
  const details = createElement("div.stack");
  const inputTable = new PagedTable(INPUT_COLUMNS, FILE_PAGE_SIZE);
  const outputTable = new PagedTable(OUTPUT_COLUMNS, FILE_PAGE_SIZE);
  const outputLocation = createElement("code");
  const logTable = new PagedTable(LOG_COLUMNS, LOG_PAGE_SIZE);
  const logFilter = createFilter("Filter logs", renderLogs);
  let report = null;
  let attempts = [];
  let logs = [];

  function renderLogs() {
    logTable.updateRows(
      (logs ?? []).filter((log) => matchesFilter(logFilter, formatAttemptName(log), log.text)),
      logs ? "No task output." : sections.HIDDEN_TEXT,
    );
  }

  function renderFiles(isVisible) {
    const { status: job, inputFiles, skippedInputUris, outputFiles } = report;
    const skippedFiles = skippedInputUris.map((uri) => ({ uri, skipped: true }));
    const emptyText = isVisible ? "No files are recorded." : sections.HIDDEN_TEXT;
    inputTable.updateRows([...inputFiles, ...skippedFiles], emptyText);
    outputLocation.textContent = isVisible ? job.outputUri : "";
    if (job.state === "COMMITTED") {
      outputTable.updateRows(outputFiles, emptyText);
    } else if (report.committedRun) {
      outputLocation.textContent = isVisible ? report.committedRun.status.outputUri : "";
      outputTable.updateRows(report.committedRun.outputFiles, emptyText);
    } else {
      outputTable.updateRows([], isActive(job) ? "Not published yet." : "Nothing was published.");
    }
  }

  /** An ended job changes only when its ID is run again. */
  async function isUnchanged() {
    if (!report || isActive(report.status)) return false;
    if (runNumber) return true;
    if (attempts.some((attempt) => attempt.state === "RUNNING")) return false;
    return (await callApi(path)).submitEpochMillis === report.status.submitEpochMillis;
  }

  /** Receipts outlive the history, and are read from storage, which the page does not wait for. */
  async function refreshRuns() {
    const version = `${report?.status.endEpochMillis}`;
    if (version === runsVersion) return;
    runsVersion = version;
    const runs = await callApi(`${path}/runs`).catch(() => null);
    if (runs) updateChildren(runList, createRunList(path, runs));
    else runsVersion = null;
  }

  async function refreshJob(takeoverEpochMillis) {
    if (await isUnchanged()) return;
    const newReport = await callApi(`${path}/report${runNumber ? `?run=${runNumber}` : ""}`);
    const job = newReport.status;
    const hasAttempts = !runNumber && !sections.hasTooManyTasks(job);
    const newAttempts = hasAttempts ? await callApi(`${path}/attempts`) : [];
    const isOwner = canActAsOwner(caller, job);
    logs = isOwner && !runNumber ? orderLogs(await callApi(`${path}/logs`), newAttempts) : null;
    [report, attempts] = [newReport, newAttempts];
    content.hidden = false;

    updateChildren(heading, sections.createHeading(job));
    actions.updateJob(job);
    updateChildren(
      overview,
      sections.createNotices(job, attempts),
      sections.createCommittedRunNotice(report),
      sections.createStatistics(job),
      sections.createStages(job),
      runNumber
        ? createNotice("accent", `Receipt of run ${runNumber}`, createLink(`#${path}`, "Latest run"))
        : sections.createTimelineNotice(job, attempts, takeoverEpochMillis),
    );
    timeline.updateData(job, attempts);
    partitionChart.updateData(job, report.partitions, attempts);
    updateChildren(
      measurements,
      sections.createReconciliation(report),
      sections.createTimeBreakdown(job),
    );
    updateChildren(
      details,
      sections.createErrors(job),
      sections.createCounters(job, isOwner),
      createProvenance(report),
    );
    renderFiles(isOwner);
    renderLogs();
  }

  const createTableCard = (className, title, control, table) =>
    createElement(
      `section.card.${className}`,
      createElement("div.row", createElement("h2.spacer", title), control),
      table.element,
    );
  const downloadButton = createButton("Download report", () => report && downloadReport(report));
  content.append(
    createElement("div.row", heading, actions.element, downloadButton),
    overview,
    ...(runNumber ? [] : [timeline.element]),
    createElement("div.columns", partitionChart.element, measurements),
    details,
    createElement(
      "div.columns.files",
      createTableCard("inputs", "Input", null, inputTable),
      createTableCard("outputs", "Output", outputLocation, outputTable),
    ),
    ...(runNumber ? [] : [createTableCard("logs", "Task logs", logFilter, logTable)]),
  );
  const refreshData = (takeoverEpochMillis) =>
    refreshJob(takeoverEpochMillis).finally(() => void refreshRuns());
  return { title: jobId, elements: [content, runList], refreshData };
}
