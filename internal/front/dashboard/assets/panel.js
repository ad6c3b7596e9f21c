// @ts-check
// Draws the panel of the chosen app.
import { badge, byId, html, update } from "./dom.js";
import { waterfall } from "./waterfall.js";

/** @typedef {{time: string, source: string, text: string}} LogLine */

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
  /** @type {[string, string | undefined][]} */
  const facts = [
    ["URL", status.url], ["Failing because", status.failure], ["Warning", status.full?.join("; ")],
    ["Woken by", status.woken_by], ["Awake because", status.awake_because],
  ];
  for (const [part, detail] of Object.entries(status.details)) facts.push([part, [detail.state, detail.note].filter(Boolean).join(": ")]);
  update(byId("app-name"), [status.name, badge(status.state)]);
  update(byId("app-missing"), []);
  update(byId("app-facts"), facts.flatMap(([term, fact]) => (fact ? [html("dt", { "data-key": term }, term), html("dd", { "data-key": term }, fact)] : [])));
  update(byId("app-wake"), [lastWake ? waterfall(lastWake) : html("p", { class: "note" }, "Its nodes remember no wake.")]);

  const [body, log] = [byId("app-body"), byId("app-log")];
  const opening = body.hidden;
  const following = opening || log.scrollHeight - log.scrollTop - log.clientHeight < 2;
  body.hidden = false;
  update(log, lines.map((line) => html("div", { "data-key": line.time }, `${new Date(line.time).toLocaleTimeString()} ${line.source}: ${line.text}`)));
  if (following) log.scrollTop = log.scrollHeight;
  if (opening) byId("app").scrollIntoView({ block: "nearest" });
}
