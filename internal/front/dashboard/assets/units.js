// @ts-check
// Writes figures and times for people.

/** @param {number} took in ms */
export function duration(took) {
  if (took < 1000) return `${took.toFixed(took > 0 && took < 10 ? 1 : 0)} ms`;
  if (took < 120e3) return `${(took / 1000).toFixed(2)} s`;
  if (took < 7200e3) return `${(took / 60e3).toFixed(0)} min`;
  return took < 72 * 3600e3 ? `${(took / 3600e3).toFixed(1)} h` : `${Number((took / 86400e3).toFixed(1))} days`;
}

/** @param {number} size */
export function bytes(size) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, size)) / 10));
  return `${(size / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

/**
 * In the reader's zone, with the day unless that is today.
 * @param {string | number} time
 */
export function when(time) {
  const date = new Date(time);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString([], { dateStyle: "short", timeStyle: "medium" });
}
