// @ts-check
// Draws the panel of the chosen app.
import { latencyPlot, percentiles } from "./charts.js";
import { badge, byId, html, note, update } from "./dom.js";
import { when } from "./units.js";
import { waterfall } from "./waterfall.js";

/** @typedef {{time: string, source: string, text: string}} LogLine */

export const NO_WAKE = "The nodes that answered remember no wake.";
const TERMINAL_CODE = /\x1b\[[0-?]*[ -/]*[@-~]/g;

/**
 * @param {any} status
 * @returns {[string, Node | string | undefined][]}
 */
function facts(status) {
  const warnings = [
    status.home_silent && "its home does not answer, so this may be old",
    status.unconfirmed && "no quorum of its replicas answers, so this may be old",
    ...(status.full ?? []),
    ...(status.forks ?? []).map((fork) => `${fork.node} has acknowledged writes that another replica lacks: see tidewell forks`),
  ];
  /** @type {[string, Node | string | undefined][]} */
  const all = [
    ["URL", status.url], ["Account", status.account], ["Release", `v${status.version}`],
    ["Fork of", status.origin?.parent], ["Expires", status.origin?.expires && new Date(status.origin.expires).toLocaleString()], ["Turned off", status.off?.join(", ")],
    ["Suspended", status.suspension && "by the operator, so nothing wakes or changes it"],
    ["Failing because", status.failure], ["Warning", warnings.filter(Boolean).join("; ")], ["Behind", status.behind?.join(", ")],
    ["Short of disk", status.short?.join(", ")],
    ["Woken by", [status.woken_by, status.woken_by_request].filter(Boolean).join(" ")], ["Awake because", status.awake_because],
  ];
  for (const [part, { state, note: why }] of Object.entries(status.details ?? {})) all.push([part, why ? `${state}${state === "stopped" ? "" : "; earlier"}: ${why}` : state]);
  for (const { name, state, restarts } of status.workers ?? []) {
    all.push([`process ${name}`, html("span", { class: state.startsWith("exited") ? "failed" : "" }, `${state}; restarts: ${restarts}`)]);
  }
  return all;
}

/**
 * Lines that came together share a time. The first of them scroll away first, so they are counted from the last.
 * @param {LogLine[]} lines
 * @param {number} i
 */
const lineKey = (lines, i) => `${lines[i].time} ${lines.slice(i).filter(({ time }) => time === lines[i].time).length}`;

/**
 * Empties the panel.
 * @param {string} name
 * @param {string} reason
 */
export function clearPanel(name, reason) {
  update(byId("app-name"), [name]);
  update(byId("app-missing"), [reason]);
  byId("app-body").hidden = byId("app-details").hidden = true;
  for (const filled of document.querySelectorAll("[data-of-app]")) filled.replaceChildren();
}

/**
 * @param {any} status
 * @param {import("./charts.js").Wake[]} wakes newest first
 */
export function showPanel(status, wakes) {
  const [lastWake] = wakes;
  update(byId("app-name"), [status.name, badge(status.state)]);
  update(byId("app-missing"), []);
  update(byId("app-facts"), facts(status).flatMap(([term, fact]) => (fact ? [html("dt", { "data-key": term }, term), html("dd", { "data-key": term }, fact)] : [])));
  const mayBeOld = lastWake && !(lastWake.epoch >= status.epoch); // nodes of an earlier release give no epoch
  update(byId("app-wake-title"), [mayBeOld ? "An earlier wake: the last that the nodes remember" : "Last wake"]);
  update(byId("app-wake"), [lastWake ? waterfall(lastWake) : note(NO_WAKE)]);
  update(byId("app-latency"), wakeTimes(wakes));
  byId("app-body").hidden = byId("app-details").hidden = false;
}

/** @param {import("./charts.js").Wake[]} wakes */
const wakeTimes = (wakes) => (wakes.length ? [latencyPlot(wakes), note(percentiles(wakes))] : [note(NO_WAKE)]);

/** @param {LogLine[]} lines */
export function showLog(lines) {
  const log = byId("app-log");
  const following = log.scrollHeight - log.scrollTop - log.clientHeight < 2;
  update(log, lines.map((line, i) => html("div", { "data-key": lineKey(lines, i) }, `${when(line.time)} ${line.source}: ${line.text.replace(TERMINAL_CODE, "")}`)));
  if (following) log.scrollTop = log.scrollHeight;
}
