import { callApi } from "./api.js";
import {
  createBadge,
  createElement,
  createFilter,
  createLink,
  createMeter,
  createStatistic,
  getJobState,
  getTone,
  isActive,
  matchesFilter,
  PagedTable,
  updateChildren,
} from "./components.js";
import { formatCount, formatDuration, formatEnd, formatTasks, formatTime } from "./format.js";

const COLUMNS = [
  [
    "Job",
    (job) => [
      createLink(`#/jobs/${encodeURIComponent(job.id)}`, job.name || job.id),
      createElement("div.muted", job.id),
    ],
    "name",
  ],
  ["State", (job) => createBadge(getJobState(job))],
  ["Progress", (job) => createMeter(job.progress, getTone(getJobState(job)))],
  ["Maps", (job) => formatTasks(job.maps), "numeric"],
  ["Reduces", (job) => formatTasks(job.reduces), "numeric"],
  ["User", (job) => job.user, "name"],
  ["Priority", (job) => job.priority, "numeric"],
  ["Submitted", (job) => formatTime(job.submitEpochMillis), "numeric"],
  ["Elapsed", (job) => formatDuration(job.elapsedMillis), "numeric"],
  ["End", formatEnd, "numeric"],
  ["Deadline", createDeadlineCell, "numeric"],
];

function createDeadlineCell(job) {
  if (!job.deadlineEpochMillis) return null;
  return [
    job.deadlineState && createBadge(job.deadlineState),
    createElement("div.muted", formatTime(job.deadlineEpochMillis)),
  ];
}

function createClusterStatistics(cluster, jobs) {
  const countJobs = (state) =>
    formatCount(jobs.filter((job) => getJobState(job) === state).length);
  const unknownCount = jobs.filter((job) => job.deadlineState === "UNKNOWN").length;
  return [
    createStatistic(
      "Running jobs",
      formatCount(cluster.runningJobs),
      `${formatCount(cluster.queuedJobs)} queued`,
    ),
    createStatistic(
      "Deadlines at risk",
      formatCount(cluster.atRiskJobs - cluster.missedJobs),
      `${formatCount(cluster.onTrackJobs)} on track, ${formatCount(cluster.missedJobs)} missed, ${formatCount(unknownCount)} unknown`,
    ),
    createStatistic(
      "Busy slots",
      `${formatCount(cluster.busySlots)} / ${formatCount(cluster.totalSlots)}`,
      `${formatCount(cluster.pendingTasks)} tasks pending`,
    ),
    createStatistic(
      "Workers",
      formatCount(cluster.liveWorkers),
      `${formatCount(cluster.suspectWorkers)} suspect`,
    ),
    createStatistic(
      "Recently committed",
      countJobs("COMMITTED"),
      `${countJobs("FAILED")} failed, ${countJobs("CANCELLED")} cancelled`,
    ),
  ];
}

export function createJobsPage() {
  let jobs = [];
  const statistics = createElement("div.statistics");
  const table = new PagedTable(COLUMNS, 500);
  const filter = createFilter("Filter jobs", renderList);

  function renderList() {
    const matches = jobs.filter((job) =>
      matchesFilter(filter, job.id, job.name, job.user, getJobState(job)),
    );
    const emptyText = jobs.length
      ? "No job matches the filter."
      : "No jobs yet. Submit one with millrace run.";
    table.updateRows(matches, emptyText);
  }

  async function refreshData() {
    const [cluster, newestFirst] = await Promise.all([callApi("/cluster"), callApi("/jobs")]);
    jobs = newestFirst.sort((first, second) => isActive(second) - isActive(first));
    updateChildren(statistics, createClusterStatistics(cluster, jobs));
    renderList();
  }

  const heading = createElement("div.row", createElement("h1.spacer", "Jobs"), filter);
  const list = createElement("section.card", table.element);
  return { title: "Jobs", elements: [heading, statistics, list], refreshData };
}
