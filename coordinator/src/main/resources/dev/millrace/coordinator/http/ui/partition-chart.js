import { Chart, getColor } from "./chart.js";
import { createElement, findUnfinishedStage, updateChildren } from "./components.js";
import { formatBytes, formatCount } from "./format.js";

const HEIGHT = 190;
const MIN_COLUMN_WIDTH = 2;

/** Attempts know only `storedBytes`, which are scaled by the job's compression ratio. */
export function estimateShuffleBytes({ totals }, storedBytes) {
  return Math.round((storedBytes * totals.shuffleBytes) / Math.max(1, totals.storedShuffleBytes));
}

/** Lists the finished partitions, and those whose attempts have shown a size. */
function listPartitions(job, finishedPartitions, attempts) {
  const partitions = new Map();
  for (const attempt of job.state === "COMMITTED" ? [] : attempts) {
    if (attempt.partition) {
      const size = estimateShuffleBytes(job, attempt.partition.storedBytes);
      partitions.set(attempt.taskIndex, { index: attempt.taskIndex, size, attempt });
    }
  }
  for (const partition of finishedPartitions) {
    const size = partition.shuffleBytes || partition.outputBytes;
    partitions.set(partition.index, { ...partition, size });
  }
  return [...partitions.values()].sort((first, second) => first.size - second.size);
}

/** The size of each partition of one stage. A column for several partitions shows the largest. */
export class PartitionChart {
  #chart = new Chart(
    "Partition sizes",
    () => this.#drawChart(),
    (x) => this.#describePoint(x),
  );
  #summary = createElement("div.legend");
  #partitions = [];
  #partitionCount = 0;
  #columns = [];
  #stageSelect = Object.assign(createElement("select"), { ariaLabel: "Stage", hidden: true });
  #chosenStageName = null;

  element = createElement(
    "section.card.partitions",
    createElement("div.row", createElement("h2.spacer", "Partition sizes"), this.#stageSelect),
    this.#summary,
    this.#chart.element,
  );

  /** A pipeline has the finished partitions of its published stages, and those of attempts. */
  updateData(job, finishedPartitions, allAttempts) {
    const unfinishedName = findUnfinishedStage(job)?.name ?? null;
    const attempts = allAttempts.filter(
      ({ partition, stage }) => partition && stage === unfinishedName,
    );
    const names = new Set([...finishedPartitions, ...attempts].map(({ stage }) => stage));
    const stages = job.stages.filter(({ name }) => names.has(name));
    const stage = stages.find(({ name }) => name === this.#chosenStageName) ?? stages.at(-1);
    this.element.hidden = job.stages.length > 0 && !stage;
    updateChildren(
      this.#stageSelect,
      stages.map(({ name }) => createElement("option", name)),
    );
    Object.assign(this.#stageSelect, { hidden: stages.length < 2, value: stage?.name });
    this.#stageSelect.onchange = () => {
      this.#chosenStageName = this.#stageSelect.value;
      this.updateData(job, finishedPartitions, allAttempts);
    };

    const selectStage = (items) => items.filter((item) => item.stage === (stage?.name ?? null));
    this.#partitions = listPartitions(job, selectStage(finishedPartitions), selectStage(attempts));
    this.#partitionCount = stage
      ? stage.reducerCount || stage.mapCount
      : job.reduces.total || job.maps.total;
    const knownCount = this.#partitions.length;
    const formatSize = (index) => formatBytes(this.#partitions.at(index).size);
    const sizes = knownCount
      ? `Smallest ${formatSize(0)}, median ${formatSize(knownCount >> 1)}, largest ${formatSize(-1)}.`
      : "";
    const unknownCount = this.#partitionCount - knownCount;
    const caveat = unknownCount > 0 ? ` ${formatCount(unknownCount)} of unknown size.` : "";
    this.#summary.textContent = (stage ? `Stage ${stage.name}. ` : "") + sizes + caveat;
    this.#drawChart();
  }

  #drawChart() {
    const context = this.#chart.beginFrame(HEIGHT);
    const columnCount = Math.min(
      this.#partitionCount,
      Math.floor(this.#chart.width / MIN_COLUMN_WIDTH),
    );
    this.#columns = new Array(columnCount);
    for (const partition of this.#partitions) {
      this.#columns[Math.floor((partition.index * columnCount) / this.#partitionCount)] = partition;
    }
    const width = this.#chart.width / columnCount;
    this.#columns.forEach((partition, index) => {
      const height = Math.max(
        1,
        (HEIGHT * partition.size) / Math.max(1, this.#partitions.at(-1).size),
      );
      context.fillStyle = getColor(partition.attempt?.state === "FAILED" ? "failed" : "reduce");
      context.globalAlpha = partition.attempt ? 0.6 : 1;
      context.fillRect(index * width, HEIGHT - height, width > 5 ? width - 2 : width, height);
    });
  }

  #describePoint(x) {
    const partition = this.#columns[Math.floor((x / this.#chart.width) * this.#columns.length)];
    if (!partition) return null;
    if (partition.attempt) {
      const detail = partition.attempt.partition.description;
      return `Partition ${partition.index}, unfinished: about ${formatBytes(partition.size)}\n${detail}`;
    }
    const lines = [
      `${partition.fileName}: ${formatCount(partition.outputRecords)} records, ${formatBytes(partition.outputBytes)}, CRC32C ${partition.crc32c}`,
    ];
    if (partition.keyCount > 0) {
      lines.push(
        `Shuffled: ${formatCount(partition.keyCount)} keys, ${formatBytes(partition.shuffleBytes)}`,
      );
      lines.push(
        `Heaviest key: ${partition.heaviestKey} (${formatCount(partition.heaviestKeyRecords)} records)`,
      );
    }
    return lines.join("\n");
  }
}
