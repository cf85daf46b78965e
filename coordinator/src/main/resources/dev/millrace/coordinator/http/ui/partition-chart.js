import { Chart, getColor } from "./chart.js";
import { createCard, createElement } from "./components.js";
import { formatBytes, formatCount } from "./format.js";

const HEIGHT = 190;
const MIN_COLUMN_WIDTH = 2;

const getSize = (partition) => partition.shuffleBytes || partition.outputBytes;

/** The size of each finished partition. A column for several partitions shows the largest. */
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

  element = createCard("Partition sizes", this.#summary, this.#chart.element);

  updateData(job, partitions) {
    this.#partitions = partitions.toSorted((first, second) => getSize(first) - getSize(second));
    this.#partitionCount = job.reduces.total || job.maps.total;
    const formatSize = (index) => formatBytes(getSize(this.#partitions.at(index)));
    this.#summary.textContent = partitions.length
      ? `Smallest ${formatSize(0)}, median ${formatSize(partitions.length >> 1)}, largest ${formatSize(-1)}`
      : "No partition has finished.";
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
    context.fillStyle = getColor("reduce");
    this.#columns.forEach((partition, index) => {
      const height = Math.max(
        1,
        (HEIGHT * getSize(partition)) / Math.max(1, getSize(this.#partitions.at(-1))),
      );
      context.fillRect(index * width, HEIGHT - height, width > 5 ? width - 2 : width, height);
    });
  }

  #describePoint(x) {
    const partition = this.#columns[Math.floor((x / this.#chart.width) * this.#columns.length)];
    if (!partition) return null;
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
