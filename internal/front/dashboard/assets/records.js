// @ts-check
// Lists an app's requests, releases and points, the newest first.
import { html, note, row, table } from "./dom.js";
import { bytes, duration, when } from "./units.js";

/**
 * @typedef {{version: number, created: string, note?: string, env?: Record<string, string>}} Release
 * @typedef {{id: number, time: string, cause: string, label?: string, version: number}} Point
 */

/** @param {(Node | string)[]} content what users or visitors wrote, so it may be long */
const text = (...content) => html("div", { class: "text" }, ...content);

/** @type {(action: string, to: number, title: string, target: string) => Element} */
const button = (action, to, title, target) => html("button", { "data-action": action, "data-to": to, "aria-label": `${title} to ${target}` }, `${title}…`);

/** @param {any[]} lines */
export function requestsTable(lines) {
  const rows = lines.toReversed().map((line, i) => {
    if (line.note || line.omitted) return html("tr", {}, html("td", { colspan: 4, class: "note" }, text(line.note ?? `${line.omitted} requests were left out.`)));
    const about = [bytes(line.bytes_out ?? 0), line.wake && `wake: ${line.wake}`, line.outcome !== "forwarded" && line.outcome, line.user_agent];
    return row(i, when(line.time), html("span", { class: line.status >= 500 ? "failed" : "" }, `${line.status}`), duration(line.took_ns / 1e6).replace(" ", "\u00a0"),
      text(`${line.method} ${line.path}`, html("div", { class: "note" }, about.filter(Boolean).join(", "))));
  });
  return table(["Time", "Status", "Took", "Request"], rows, "No such request is on record.");
}

/**
 * @param {Release[]} releases
 * @param {boolean} mayRollBack
 */
export function releasesTable(releases, mayRollBack) {
  const rows = releases.toReversed().map(({ version, created, note: why }, i) =>
    row(version, `v${version}`, when(created), text(why ?? ""), i === 0 ? "current" : mayRollBack ? button("rollback", version, "Roll back", `v${version}`) : ""));
  return table(["Release", "Made", "Note", ""], rows, "There is no release yet.");
}

/**
 * @param {{points: Point[], kept_for_ns: number, crowding?: string}} history
 * @param {boolean} mayRewind
 */
export function historyTable({ points, kept_for_ns: keptFor, crowding }, mayRewind) {
  const rows = points.toReversed().map(({ id, time, cause, label, version }) =>
    row(id, `${id}`, when(time), text(`${label || cause}, v${version}`), mayRewind ? button("rewind", id, "Rewind", `point ${id}`) : ""));
  const kept = keptFor ? `Points are kept for ${duration(keptFor / 1e6)}. ${crowding ?? ""}` : "History is off: deploy with --history 7d to keep it.";
  return [table(["Point", "Time", "What", ""], rows, "There is no point yet."), note(kept)];
}
