const countFormat = new Intl.NumberFormat("en-US");
const timeFormat = new Intl.DateTimeFormat(undefined, {
  month: "short",
  day: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  hourCycle: "h23",
});

export const formatCount = (count) => countFormat.format(count);
export const formatTime = (epochMillis) => timeFormat.format(epochMillis);
export const formatTasks = (tasks) =>
  `${formatCount(tasks.finished)} / ${formatCount(tasks.total)}`;
export const formatConstant = (name) => name[0] + name.slice(1).toLowerCase().replaceAll("_", " ");

export function formatAttemptName({ stage, kind, taskIndex, epoch, number }) {
  return `${stage ? `${stage}/` : ""}${kind.toLowerCase()}-${taskIndex}-e${epoch}-a${number}`;
}

export function formatEnd({ endEpochMillis, estimatedEndEpochMillis }) {
  if (endEpochMillis) return formatTime(endEpochMillis);
  return estimatedEndEpochMillis ? `about ${formatTime(estimatedEndEpochMillis)}` : "unknown";
}

export function formatBytes(bytes) {
  if (bytes < 1024) return `${bytes} B`;
  const exponent = Math.floor(Math.log2(bytes) / 10);
  return `${(bytes / 1024 ** exponent).toFixed(1)} ${"KMGTPE"[exponent - 1]}iB`;
}

export function formatDuration(millis) {
  const seconds = Math.floor(millis / 1000);
  if (seconds < 1) return `${Math.max(0, Math.round(millis))} ms`;
  if (seconds < 60) return `${(millis / 1000).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}
