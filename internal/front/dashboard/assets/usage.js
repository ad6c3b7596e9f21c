// @ts-check
// Draws what an app or an account has used.
import { html, note, row, svg, table } from "./dom.js";
import { bytes, duration } from "./units.js";

/** @typedef {{start: string, end: string} & Record<string, any>} Figures */

/** @param {number} n */
const count = (n) => n.toLocaleString();
/** @param {number} n */
const seconds = (n) => duration(n * 1000);

/** @type {[title: string, color: string, read: (figures: Figures) => number, write: (value: number) => string][]} */
const MEASURES = [
  ["Requests", "app", (f) => f.requests, count],
  ["Errors and refusals", "failed", (f) => f.errors + f.refused, count],
  ["Sent", "app", (f) => f.bytes_out, bytes],
  ["Time awake", "db", (f) => f.awake_seconds, seconds],
  ["CPU time", "handler", (f) => f.cpu_seconds, seconds],
  ["Peak memory", "cache", (f) => f.peak_memory_bytes, bytes],
];

/** @type {Record<string, {days: number, label: (time: string) => string}>} */
const STEPS = {
  hour: { days: 1, label: (time) => time.slice(5, 16).replace("T", " ") },
  day: { days: 30, label: (time) => time.slice(0, 10) },
  month: { days: 365, label: (time) => time.slice(0, 7) },
};

/** @param {string} step */
export const usageQuery = (step) => new URLSearchParams({ by: step, since: new Date(Date.now() - STEPS[step].days * 86400e3).toISOString() });

/**
 * @param {{total: Figures, unconfirmed?: boolean}} usage
 * @param {Figures[]} periods those of several apps are added up, peaks too, as in an account's total
 * @param {string} step
 * @returns {Element[]}
 */
export function usageCharts({ total, unconfirmed }, periods, step) {
  if (!periods.length) return [note("Nothing was used in this period.")];
  const { label } = STEPS[step];
  const sums = [...Map.groupBy(periods, (period) => period.start)]
    .map(([start, same]) => ({ start, end: same[0].end, values: MEASURES.map(([, , read]) => same.reduce((sum, period) => sum + read(period), 0)) }))
    .sort((a, b) => Date.parse(a.start) - Date.parse(b.start));
  const from = Math.min(Date.parse(total.start), Date.parse(sums[0].start));
  const to = Math.max(Date.parse(total.end), Date.parse(sums[sums.length - 1].end));
  /** @param {string} time */
  const percent = (time) => (100 * (Date.parse(time) - from)) / (to - from);

  const [top, bottom] = [14, 64];
  const charts = MEASURES.map(([title, color, read, write], i) => {
    const most = Math.max(...sums.map(({ values }) => values[i]));
    const bars = sums.filter(({ values }) => values[i] > 0).map(({ start, end, values }) => {
      const height = Math.max(1, ((bottom - top) * values[i]) / most);
      return svg("rect", { class: color, x: `${percent(start)}%`, width: `${0.85 * (percent(end) - percent(start))}%`, y: bottom - height, height },
        svg("title", {}, `${label(start)}: ${write(values[i])}`));
    });
    return html("figure", {},
      html("figcaption", {}, title, html("b", {}, write(read(total)))),
      svg("svg", { width: "100%", height: bottom + 1, role: "img", "aria-label": `${title}: at most ${write(most)} in one ${step}` },
        ...[top, bottom].map((y) => svg("line", { x1: 0, x2: "100%", y1: y, y2: y })), svg("text", { y: top - 3 }, most ? `top ${step}: ${write(most)}` : ""), ...bars));
  });
  const rows = sums.toReversed().map(({ start, values }) => row(start, label(start), ...values.map((value, i) => MEASURES[i][3](value))));
  return [
    html("div", { class: "charts" }, ...charts),
    note(`A bar for each ${step} from ${label(new Date(from).toISOString())} UTC until now.${unconfirmed ? " No quorum has confirmed these figures, so they may be old." : ""}`),
    html("details", {}, html("summary", {}, "The figures"), html("div", { class: "rows", tabindex: 0 }, table(["From", ...MEASURES.map(([title]) => title)], rows, ""))),
  ];
}
