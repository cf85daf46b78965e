import { callApi } from "./api.js";
import {
  createBadge,
  createElement,
  createFilter,
  createMeter,
  createNotice,
  createStatistic,
  matchesFilter,
  PagedTable,
  updateChildren,
} from "./components.js";
import { formatBytes, formatConstant, formatCount, formatTime } from "./format.js";

const STATES_BY_URGENCY = ["LOST", "SUSPECT", "DRAINING", "DRAINED", "HEALTHY"];
const idCollator = new Intl.Collator("en", { numeric: true });

const COLUMNS = [
  [
    "Worker",
    (worker) => [worker.id, createElement("div.muted", `${worker.host}:${worker.shufflePort}`)],
  ],
  ["State", (worker) => [createBadge(worker.state), createElement("div.muted", worker.problem)]],
  ["Load", (worker) => createMeter(worker.runningAttempts / worker.slotCount)],
  ["Busy slots", (worker) => `${worker.runningAttempts} / ${worker.slotCount}`, "numeric"],
  ["Speed", (worker) => `${worker.relativeSpeed.toFixed(2)}×`, "numeric"],
  ["Succeeded", (worker) => formatCount(worker.succeededAttempts), "numeric"],
  ["Failed", (worker) => formatCount(worker.failedAttempts), "numeric"],
  ["Map outputs", (worker) => formatCount(worker.mapOutputs), "numeric"],
  ["Task memory", (worker) => formatBytes(worker.taskMemoryBytes), "numeric"],
  ["Free disk", (worker) => formatBytes(worker.freeDiskBytes), "numeric"],
  ["Last heartbeat", (worker) => formatTime(worker.lastHeartbeatEpochMillis), "numeric"],
];

function compareWorkers(first, second) {
  return (
    STATES_BY_URGENCY.indexOf(first.state) - STATES_BY_URGENCY.indexOf(second.state) ||
    idCollator.compare(first.id, second.id)
  );
}

export function createWorkersPage() {
  let workers = [];
  const statistics = createElement("div.statistics");
  const notices = createElement("div");
  const table = new PagedTable(COLUMNS, 500);
  const filter = createFilter("Filter workers", renderList);

  function renderList() {
    const matches = workers.filter((worker) =>
      matchesFilter(filter, worker.id, worker.host, worker.state),
    );
    table.updateRows(matches, "No workers.");
  }

  async function refreshData(takeoverEpochMillis) {
    workers = (await callApi("/workers")).sort(compareWorkers);
    const countWorkers = (state) =>
      formatCount(workers.filter((worker) => worker.state === state).length);
    updateChildren(
      statistics,
      STATES_BY_URGENCY.toReversed().map((state) =>
        createStatistic(formatConstant(state), countWorkers(state)),
      ),
    );
    updateChildren(
      notices,
      takeoverEpochMillis &&
        createNotice(
          "neutral",
          `New leader since ${formatTime(takeoverEpochMillis)}`,
          "Workers that have been down since before then are not listed, and the counts start there.",
        ),
    );
    renderList();
  }

  const heading = createElement("div.row", createElement("h1.spacer", "Workers"), filter);
  const list = createElement("section.card", table.element);
  return { title: "Workers", elements: [heading, notices, statistics, list], refreshData };
}
