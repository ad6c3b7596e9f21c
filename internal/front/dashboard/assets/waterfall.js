// @ts-check
// Draws where the time of one wake went.
import { chartWidth, kind, ms } from "./charts.js";
import { html, svg } from "./dom.js";
import { duration, when } from "./units.js";

/**
 * @typedef {import("./charts.js").Wake} Wake
 * @typedef {{label: string, from: number, took: number}} Span in ms since the wake began
 * @typedef {Span & {color: string, count?: number, phases?: Span[]}} Row
 */

const [LEFT, MARGIN, ROW] = [86, 100, 15];

/**
 * Date.parse drops what is finer than a millisecond.
 * @param {string} time
 */
const instant = (time) => Date.parse(time) + Number(`0.${/\.\d{3}(\d+)/.exec(time)?.[1] ?? 0}`);

/**
 * @param {Wake} wake
 * @returns {Row[]}
 */
function rows(wake) {
  /** @param {string} time */
  const offset = (time) => instant(time) - instant(wake.began);
  /** @type {Row[]} */
  const all = wake.claim_ns ? [{ label: "claim", color: "claim", from: 0, took: ms(wake.claim_ns) }] : [];
  /** @type {Row[]} */
  const faults = [];
  for (const name of ["app", "db", "cache"]) {
    const part = wake.parts[name];
    if (!part?.origin || offset(part.ready) < 0) continue;
    const phases = (part.phases ?? []).map((phase) => ({ label: `${name} ${phase.name}`, from: offset(phase.start), took: ms(phase.took_ns) }));
    const from = Math.max(0, Math.min(offset(part.asked), ...phases.map((phase) => phase.from)));
    all.push({ label: name, color: name, from, took: offset(part.ready) - from, phases });
    if (part.faults) faults.push({ label: `${name} faults`, color: "faults", from: offset(part.ready), took: ms(part.fault_ns), count: part.faults });
  }
  if (wake.parts.app?.origin && !wake.failure && !["tunnel", "run"].includes(wake.cause)) {
    const from = Math.max(0, offset(wake.parts.app.ready));
    all.push({ label: "handler", color: "handler", from, took: Math.max(0, ms(wake.took_ns) - from) });
  }
  return [...all, ...faults];
}

/**
 * @param {number} total
 * @returns {number[]} round numbers from 0 up to total
 */
function ticks(total) {
  const unit = 10 ** Math.floor(Math.log10(total / 5));
  const step = unit * ([1, 2, 5].find((factor) => total / (unit * factor) < 6) ?? 10);
  return Array.from({ length: Math.floor(total / step) + 1 }, (_, i) => Number((i * step).toPrecision(2)));
}

/**
 * @param {Wake} wake
 * @returns {Element}
 */
export function waterfall(wake) {
  const total = ms(wake.took_ns);
  const width = chartWidth();
  const drawn = rows(wake);
  const bottom = drawn.length * ROW;
  /** @param {number} time */
  const x = (time) => LEFT + (width - MARGIN - LEFT) * Math.min(1, Math.max(0, time / total));
  /** @type {(span: Span, color: string, y: number) => Element} */
  const bar = ({ label, from, took }, color, y) =>
    svg("rect", { class: color, x: x(from), y: y + 3, width: Math.max(1, x(from + took) - x(from)), height: ROW - 5 },
      svg("title", {}, `${label}: ${duration(took)}`));

  const axis = ticks(total).filter((_, i) => width > 450 || i % 2 === 0).flatMap((time) => [
    svg("line", { x1: x(time), x2: x(time), y1: 0, y2: bottom + 2 }),
    svg("text", { class: "tick", x: x(time), y: bottom + 14, "text-anchor": "middle" }, total < 2000 ? `${time} ms` : `${time / 1000} s`),
  ]);
  const bars = drawn.map((row, i) =>
    svg("g", { "data-key": row.label },
      svg("text", { x: 0, y: i * ROW + 12 }, row.label),
      bar(row, row.phases ? `${row.color} waiting` : row.color, i * ROW),
      ...(row.phases ?? []).map((phase) => bar(phase, row.color, i * ROW)),
      svg("text", { x: width, y: i * ROW + 12, "text-anchor": "end" }, (row.count ? `${row.count} in ` : "") + duration(row.took))));
  const outcome = wake.failure ? `${wake.failure}; awaited for ${duration(total)}` : `${duration(total)}, ${kind(wake)}`;
  const caption = ` ${outcome}, on ${wake.node}, for a ${wake.cause}, at ${when(wake.began)}`;
  return html("figure", { "data-key": `${wake.name} ${wake.began}` },
    html("figcaption", { class: wake.failure ? "failed" : "" }, html("b", {}, wake.name), caption),
    svg("svg", { viewBox: `0 0 ${width} ${bottom + 18}` }, ...axis, ...bars));
}
