// @ts-check
// Signs in, and keeps the page up to date from the API. Looking wakes no app.
import { latencyPlot, percentiles, waterfall } from "./charts.js";
import { byId, html } from "./dom.js";

/**
 * @typedef {{name: string, state: string, version: number, owner: string, replicas: string[]}} App
 * @typedef {{name: string, state: string, http: string, zone: string}} ClusterNode
 * @typedef {{time: string, source: string, text: string}} LogLine
 */

const REFRESH_MS = 3000;
const PAGE = 25;

/** @param {string} id */
const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * @param {string} path
 * @returns {Promise<any>}
 */
async function get(path) {
  const response = await fetch(`v1/${path}`, { headers: { Authorization: `Bearer ${sessionStorage.token}`, Accept: "application/json" } });
  const body = await response.json();
  if (response.status === 401 || response.status === 403) sessionStorage.removeItem("token");
  if (!response.ok) throw new Error(body.error);
  return body;
}

/** @param {(Node | string)[]} cells */
const row = (...cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));

/** @param {string} state */
const badge = (state) => html("span", { class: "state", "data-state": state }, state);

async function showApps() {
  /** @type {{items: App[], next?: string}} */
  const page = await get(`apps?limit=${PAGE}&prefix=${encodeURIComponent(input("prefix").value.toLowerCase())}`);
  byId("apps").replaceChildren(...page.items.map((app) =>
    row(html("a", { href: `#${app.name}` }, app.name), badge(app.state), `v${app.version}`, app.owner, app.replicas.join(", "))));
  byId("more-apps").textContent = page.next ? `The first ${PAGE}: type the start of a name to see others.` : page.items.length ? "" : "No apps.";
}

async function showNodes() {
  /** @type {{items: ClusterNode[], next?: string}[]} */
  const [down, all] = await Promise.all([get(`nodes?limit=${PAGE}&state=down`), get(`nodes?limit=${PAGE}`)]);
  const nodes = [...down.items, ...all.items.filter((node) => node.state !== "down")];
  byId("nodes").replaceChildren(...nodes.map((node) => row(node.name, badge(node.state), node.http, node.zone)));
  byId("more-nodes").textContent = all.next ? `Those that are down, and the first ${PAGE}.` : "";
}

async function showChosenApp() {
  const name = location.hash.slice(1);
  byId("app").hidden = !name;
  if (!name) return;
  const path = `apps/${encodeURIComponent(name)}`;
  /** @type {[any, LogLine[]]} */
  const [status, lines] = await Promise.all([get(path), get(`${path}/logs?lines=40`)]);
  /** @type {[string, string | undefined][]} */
  const facts = [["URL", status.url], ["Woken by", status.woken_by], ["Awake because", status.awake_because]];
  for (const [part, detail] of Object.entries(status.details)) facts.push([part, [detail.state, detail.note].filter(Boolean).join(": ")]);
  byId("app-name").replaceChildren(status.name, badge(status.state));
  byId("app-facts").replaceChildren(...facts.flatMap(([term, fact]) => (fact ? [html("dt", {}, term), html("dd", {}, fact)] : [])));
  byId("app-log").textContent = lines.map((line) => `${new Date(line.time).toLocaleTimeString()} ${line.source}: ${line.text}`).join("\n");
}

async function showWakes() {
  /** @type {import("./charts.js").Wake[]} */
  const wakes = await get("wakes");
  byId("waterfalls").replaceChildren(...wakes.slice(0, 6).map(waterfall));
  byId("latency").replaceChildren(...(wakes.length ? [latencyPlot(wakes)] : []));
  byId("percentiles").textContent = wakes.length ? percentiles(wakes) : "No app has woken since the nodes started.";
}

async function refresh() {
  if (sessionStorage.token && !document.hidden) {
    const results = await Promise.allSettled([showApps(), showNodes(), showChosenApp(), showWakes()]);
    byId("problem").textContent = results.find((result) => result.status === "rejected")?.reason.message ?? "";
  }
  const signedIn = Boolean(sessionStorage.token);
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = byId("cluster").hidden = !signedIn;
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = input("token").value.trim();
  input("token").value = "";
  refresh();
});
byId("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
byId("prefix").addEventListener("input", refresh);
addEventListener("hashchange", refresh);
for (;;) {
  await refresh();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
