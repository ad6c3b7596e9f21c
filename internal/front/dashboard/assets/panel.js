// @ts-check
// Draws the panel of the chosen app.
import { badge, byId, html, update } from "./dom.js";
import { waterfall } from "./waterfall.js";

/** @typedef {{time: string, source: string, text: string}} LogLine */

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
    ["URL", status.url], ["Failing because", status.failure], ["Warning", warnings.filter(Boolean).join("; ")], ["Behind", status.behind?.join(", ")],
    ["Short of disk", status.short?.join(", ")],
    ["Woken by", [status.woken_by, status.woken_by_request].filter(Boolean).join(" ")], ["Awake because", status.awake_because],
  ];
  for (const [part, { state, note }] of Object.entries(status.details)) all.push([part, note ? `${state}${state === "stopped" ? "" : "; earlier"}: ${note}` : state]);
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
  byId("app-body").hidden = true;
}

/**
 * @param {any} status
 * @param {LogLine[]} lines
 * @param {import("./charts.js").Wake | undefined} lastWake
 */
export function showPanel(status, lines, lastWake) {
  update(byId("app-name"), [status.name, badge(status.state)]);
  update(byId("app-missing"), []);
  update(byId("app-facts"), facts(status).flatMap(([term, fact]) => (fact ? [html("dt", { "data-key": term }, term), html("dd", { "data-key": term }, fact)] : [])));
  const mayBeOld = lastWake && !(lastWake.epoch >= status.epoch); // nodes of an earlier release give no epoch
  update(byId("app-wake-title"), [mayBeOld ? "An earlier wake. A later one may be missing, if its node is away or has restarted" : "Last wake"]);
  update(byId("app-wake"), [lastWake ? waterfall(lastWake) : html("p", { class: "note" }, "The nodes that answered remember no wake.")]);

  const [body, log] = [byId("app-body"), byId("app-log")];
  const opening = body.hidden;
  const following = opening || log.scrollHeight - log.scrollTop - log.clientHeight < 2;
  body.hidden = false;
  update(log, lines.map((line, i) => html("div", { "data-key": lineKey(lines, i) }, `${new Date(line.time).toLocaleTimeString()} ${line.source}: ${line.text.replace(TERMINAL_CODE, "")}`)));
  if (following) log.scrollTop = log.scrollHeight;
  if (opening) byId("app").scrollIntoView({ block: "nearest" });
}
