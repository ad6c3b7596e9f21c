// @ts-check
// Draws and sums up many wakes.
import { svg } from "./dom.js";
import { when } from "./units.js";

/**
 * @typedef {{name: string, start: string, took_ns: number}} Phase
 * @typedef {{origin?: string, asked: string, ready: string, phases?: Phase[], faults: number, fault_ns: number}} Part
 * @typedef {{name: string, node: string, epoch: number, cause: string, failure?: string, began: string, claim_ns: number, took_ns: number, parts: Record<string, Part>}} Wake
 */

/** A chart is drawn narrower on a phone, where scaling would leave its text too small. */
export const chartWidth = () => Math.min(600, innerWidth - 50);

/** @param {number} ns */
export const ms = (ns) => ns / 1e6;

/** @param {Wake} wake */
export function kind(wake) {
  if (wake.failure) return "failed";
  return Object.values(wake.parts).some((part) => part.origin === "cold" && Date.parse(part.ready) >= Date.parse(wake.began)) ? "cold" : "image";
}

/**
 * @param {Wake[]} wakes newest first, at least one
 * @returns {Element}
 */
export function latencyPlot(wakes) {
  const [width, left, top, bottom, decades] = [chartWidth(), 60, 10, 210, 4];
  const [first, last] = [wakes[wakes.length - 1], wakes[0]].map((wake) => Date.parse(wake.began));
  /** @param {number} time */
  const x = (time) => left + 6 + ((width - left - 12) * (time - first)) / Math.max(1, last - first);
  /** @param {number} took */
  const y = (took) => bottom - ((bottom - top) * Math.min(decades, Math.max(0, Math.log10(took)))) / decades;

  const grid = [1, 10, 100, 1000, 10000].flatMap((took) => [
    svg("line", { x1: left, x2: width, y1: y(took), y2: y(took) }),
    svg("text", { x: left - 6, y: y(took) + 4, "text-anchor": "end" }, took < 1000 ? `${took} ms` : `${took / 1000} s`),
  ]);
  const times = [
    svg("text", { x: left, y: bottom + 18 }, when(first)),
    svg("text", { x: width, y: bottom + 18, "text-anchor": "end" }, when(last)),
  ];
  const points = wakes.map((wake) =>
    svg("circle", { class: kind(wake), cx: x(Date.parse(wake.began)), cy: y(ms(wake.took_ns)), r: 4 },
      svg("title", {}, `${wake.name}: ${ms(wake.took_ns).toFixed(1)} ms${wake.failure ? `, ${wake.failure}` : ""}`)));
  return svg("svg", { viewBox: `0 0 ${width} ${bottom + 25}`, role: "img", "aria-label": percentiles(wakes) }, ...grid, ...times, ...points);
}

/**
 * @param {Wake[]} wakes at least one
 * @returns {string}
 */
export function percentiles(wakes) {
  const sorted = wakes.filter((wake) => !wake.failure).map((wake) => ms(wake.took_ns)).sort((a, b) => a - b);
  const unanswered = wakes.length - sorted.length;
  if (!sorted.length) return `${unanswered} unanswered`;
  const median = (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
  return `${sorted.length} ${sorted.length === 1 ? "wake" : "wakes"}: median ${median.toFixed(0)} ms, slowest ${sorted[sorted.length - 1].toFixed(0)} ms`
    + (unanswered ? `. Another ${unanswered} unanswered` : "");
}
