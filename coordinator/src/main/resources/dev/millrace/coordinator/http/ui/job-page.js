import { callApi } from "./api.js";
import {
  createElement,
  createFilter,
  isActive,
  matchesFilter,
  updateChildren,
} from "./components.js";
import { formatAttemptName } from "./format.js";
import * as sections from "./job-sections.js";
import { PartitionChart } from "./partition-chart.js";
import { Timeline } from "./timeline.js";

const canActAsOwner = (caller, job) => caller.administrator || caller.user === job.user;

function createActions(path, job, caller) {
  if (!isActive(job) || !canActAsOwner(caller, job)) return [];
  const sendChange = (...request) => callApi(...request).catch((error) => alert(error.message));
  const priorities = Array.from(
    { length: Math.max(caller.maxPriority, job.priority) + 1 },
    (_, priority) => priority,
  );
  const prioritySelect = Object.assign(
    createElement(
      "select",
      priorities.map(
        (priority) =>
          new Option(
            `Priority ${priority}`,
            priority,
            priority === job.priority,
            priority === job.priority,
          ),
      ),
    ),
    {
      ariaLabel: `Priority ${job.priority}`,
      onchange: (event) =>
        sendChange(`${path}/priority`, "PUT", { priority: Number(event.target.value) }),
    },
  );
  const cancelButton = Object.assign(createElement("button.danger", "Cancel job"), {
    onclick: () =>
      confirm(`Cancel job ${job.id}? It will leave no output.`) &&
      sendChange(`${path}/cancel`, "POST"),
  });
  return [prioritySelect, cancelButton];
}

export function createJobPage(jobId, caller) {
  const path = `/jobs/${encodeURIComponent(jobId)}`;
  const overview = createElement("div.stack");
  const timeline = new Timeline();
  const partitionChart = new PartitionChart();
  const measurements = createElement("div.contents");
  const details = createElement("div.stack");
  const logFilter = createFilter("Filter logs", renderLogs);
  const logList = createElement("div");
  let logs = [];

  function renderLogs() {
    if (!logs) {
      updateChildren(logList, createElement("p.muted", sections.HIDDEN_TEXT));
      return;
    }
    updateChildren(
      logList,
      sections.createLogTable(
        logs.filter((log) => matchesFilter(logFilter, formatAttemptName(log), log.text)),
      ),
    );
  }

  async function refreshData() {
    const [report, attempts] = await Promise.all(
      ["report", "attempts"].map((name) => callApi(`${path}/${name}`)),
    );
    const job = report.status;
    logs = canActAsOwner(caller, job) ? await callApi(`${path}/logs`) : null;
    updateChildren(
      overview,
      sections.createHeading(job, createActions(path, job, caller)),
      sections.createNotices(job),
      sections.createStatistics(job),
    );
    timeline.updateData(job, attempts);
    partitionChart.updateData(job, report.partitions);
    updateChildren(
      measurements,
      sections.createReconciliation(report),
      sections.createPhaseTimes(job),
    );
    updateChildren(
      details,
      sections.createErrors(job),
      createElement(
        "div.columns",
        sections.createCounters(job, canActAsOwner(caller, job)),
        sections.createFileList(report),
      ),
    );
    renderLogs();
    return isActive(job) || attempts.some((attempt) => attempt.state === "RUNNING");
  }

  const logCard = createElement(
    "section.card.logs",
    createElement("div.row", createElement("h2.spacer", "Task logs"), logFilter),
    logList,
  );
  const elements = [
    overview,
    timeline.element,
    createElement("div.columns", partitionChart.element, measurements),
    details,
    logCard,
  ];
  return { title: jobId, elements, refreshData };
}
