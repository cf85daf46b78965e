import { callApi } from "./api.js";
import {
  createBadge,
  createElement,
  createFilter,
  createLink,
  createMeter,
  createStatistic,
  createTable,
  getTone,
  isActive,
  matchesFilter,
  updateChildren,
} from "./components.js";
import { formatCount, formatDuration, formatTasks, formatTime } from "./format.js";

const COLUMNS = [
  [
    "Job",
    (job) => [
      createLink(`#/jobs/${encodeURIComponent(job.id)}`, job.name || job.id),
      createElement("div.muted", job.id),
    ],
  ],
  [
    "State",
    (job) => [
      createBadge(job.state),
      " ",
      job.atRisk && createBadge(isActive(job) ? "AT_RISK" : "LATE", "warning"),
    ],
  ],
  ["Progress", (job) => createMeter(job.progress, getTone(job.state))],
  ["Maps", (job) => formatTasks(job.maps), "numeric"],
  ["Reduces", (job) => formatTasks(job.reduces), "numeric"],
  ["User", (job) => job.user],
  ["Priority", (job) => job.priority, "numeric"],
  ["Submitted", (job) => formatTime(job.submitEpochMillis), "numeric"],
  ["Elapsed", (job) => formatDuration(job.elapsedMillis), "numeric"],
  ["Finish", formatFinish, "numeric"],
];

function formatFinish(job) {
  if (job.endEpochMillis) return formatTime(job.endEpochMillis);
  return job.estimatedEndEpochMillis ? `about ${formatTime(job.estimatedEndEpochMillis)}` : "";
}

function createClusterStatistics(cluster, jobs) {
  const countJobs = (state) => formatCount(jobs.filter((job) => job.state === state).length);
  return [
    createStatistic(
      "Running jobs",
      formatCount(cluster.runningJobs),
      `${formatCount(cluster.queuedJobs)} queued`,
    ),
    createStatistic("Deadlines at risk", formatCount(cluster.atRiskJobs), "among active jobs"),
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
    createStatistic("Recently committed", countJobs("COMMITTED"), `${countJobs("FAILED")} failed`),
  ];
}

export function createJobsPage() {
  let jobs = [];
  const statistics = createElement("div.statistics");
  const list = createElement("section.card");
  const filter = createFilter("Filter jobs", renderList);

  function renderList() {
    const matches = jobs.filter((job) =>
      matchesFilter(filter, job.id, job.name, job.user, job.state),
    );
    const emptyText = jobs.length
      ? "No job matches the filter."
      : "No jobs yet. Submit one with millrace run.";
    updateChildren(list, createTable(COLUMNS, matches, emptyText, 500));
  }

  async function refreshData() {
    const [cluster, newestFirst] = await Promise.all([callApi("/cluster"), callApi("/jobs")]);
    jobs = newestFirst.sort((first, second) => isActive(second) - isActive(first));
    updateChildren(statistics, createClusterStatistics(cluster, jobs));
    renderList();
    return true;
  }

  const heading = createElement("div.row", createElement("h1.spacer", "Jobs"), filter);
  return { title: "Jobs", elements: [heading, statistics, list], refreshData };
}
