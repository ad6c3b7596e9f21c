// @ts-check
// Signs in, and keeps the page up to date from the API. Looking wakes no app.
import { latencyPlot, percentiles } from "./charts.js";
import { badge, byId, html, update } from "./dom.js";
import { clearPanel, showPanel } from "./panel.js";
import { waterfall } from "./waterfall.js";

/**
 * @typedef {{name: string, state: string, version: number, owner: string, replicas: string[], failure?: string, home_silent?: boolean, error?: string}} App
 * @typedef {{name: string, state: string, http: string, zone: string}} ClusterNode
 * @typedef {(path: string) => Promise<any>} Get
 */

const REFRESH_MS = 3000;
const STALE_MS = 9000;
const PATIENCE_MS = 15000; // the API waits 10 s for a quorum, and then says that it has none
const PAGE = 25;

/** @param {string} id */
const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

const chosenName = () => location.hash.slice(1);

let answeredAt = 0;

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {Promise<any>}
 */
async function fetchJSON(path, signal) {
  const token = String.fromCharCode(...new TextEncoder().encode(sessionStorage.token)); // a header takes only bytes
  const response = await fetch(`v1/${path}`, { signal, headers: { Authorization: `Bearer ${token}`, Accept: "application/json" } });
  answeredAt = Date.now();
  // A node that is still joining answers in plain text.
  const body = response.headers.get("Content-Type") === "application/json" ? await response.json() : { error: await response.text() };
  if (response.status === 401 || response.status === 403) sessionStorage.removeItem("token");
  if (!response.ok) throw new Error(body.error || `Status ${response.status} from ${location.host}.`, { cause: response.status });
  return body;
}

/** @type {(key: string, ...cells: (Node | string)[]) => Element} */
const row = (key, ...cells) => html("tr", { "data-key": key }, ...cells.map((cell) => html("td", {}, cell)));

/** @type {string[]} the name that each page so far has ended with */
let pageEnds = [];
let pageEnd = "";

/** @param {Get} get */
async function showApps(get) {
  // One more than a page tells whether another follows.
  const query = { limit: `${PAGE + 1}`, prefix: input("prefix").value.trim().toLowerCase(), state: input("state").value, after: pageEnds.at(-1) ?? "", partial: "true" };
  /** @type {{items: App[], next?: string, lacks?: string}} */
  const page = await get(`apps?${new URLSearchParams(query)}`);
  if (!page.items.length && !page.next && pageEnds.pop()) return showApps(get); // the last page has emptied
  const apps = page.items.slice(0, PAGE);
  pageEnd = page.items.length > PAGE ? apps[PAGE - 1].name : (page.next ?? "");
  update(byId("apps"), apps.map((app) => {
    const state = html("span", { title: app.error ?? app.failure ?? "" }, badge(app.state));
    const home = html("span", {}, `${app.owner} `, app.home_silent ? badge("silent") : "");
    return row(app.name, html("a", { href: `#${app.name}` }, app.name), state, `v${app.version}`, home, app.replicas.join(", "));
  }));
  input("previous").disabled = !pageEnds.length;
  input("next").disabled = !pageEnd;
  const none = pageEnd ? `None up to ${pageEnd}. Next searches on.` : query.prefix || query.state ? "No app matches." : "No apps.";
  update(byId("page"), [apps.length ? `Page ${pageEnds.length + 1}` : none]);
  if (page.lacks) throw new Error(`This list is partial: ${page.lacks}.`);
}

/** @param {Get} get */
async function showNodes(get) {
  /** @type {{items: ClusterNode[], next?: string}[]} */
  const [down, all] = await Promise.all([get(`nodes?limit=${PAGE}&state=down`), get(`nodes?limit=${PAGE}`)]);
  const nodes = [...down.items, ...all.items.filter((node) => node.state !== "down")];
  update(byId("nodes"), nodes.map((node) => row(node.name, node.name, badge(node.state), node.http, node.zone)));
  update(byId("more-nodes"), all.next ? [`Those that are down, and the first ${PAGE}.`] : []);
}

/** @param {Get} get */
async function showChosenApp(get) {
  const name = encodeURIComponent(chosenName());
  byId("app").hidden = !name;
  if (!name) return;
  try {
    const [status, lines, wakes] = await Promise.all([get(`apps/${name}`), get(`apps/${name}/logs?lines=40`), get(`wakes?app=${name}`)]);
    showPanel(status, lines, wakes[0]);
  } catch (error) {
    if (!(error instanceof Error && (error.cause === 404 || error.cause === 400))) throw error; // 400: no app can have that name
    clearPanel(chosenName(), "There is no such app. It may have been destroyed.");
  }
}

/** @param {Get} get */
async function showWakes(get) {
  /** @type {import("./charts.js").Wake[]} */
  const wakes = await get("wakes");
  update(byId("waterfalls"), wakes.slice(0, 6).map(waterfall));
  update(byId("latency"), wakes.length ? [latencyPlot(wakes)] : []);
  update(byId("percentiles"), [wakes.length ? percentiles(wakes) : "The nodes that answered remember no wake."]);
}

/**
 * @param {Error} error
 * @param {boolean} timedOut
 */
function explain(error, timedOut) {
  if (timedOut && Date.now() - answeredAt < STALE_MS) return `${location.host} answers, but is still waiting for other nodes.`;
  return timedOut || error instanceof TypeError ? `No answer from ${location.host}. Every node serves this page.` : error.message;
}

/** A view keeps some sections of the page fresh, at its own pace, so a slow one holds no other up. */
class View {
  shownAt = Date.now();
  problem = "";
  #latest = new AbortController();

  /**
   * @param {(get: Get) => Promise<void>} show
   * @param {string[]} sections
   */
  constructor(show, ...sections) {
    this.show = show;
    this.sections = sections.map(byId);
  }

  /** Refreshes now and from now on. What an earlier call still waits for is dropped. */
  async refresh() {
    this.#latest.abort();
    const { signal } = (this.#latest = new AbortController());
    if (sessionStorage.token && !document.hidden) {
      const patience = AbortSignal.timeout(PATIENCE_MS);
      try {
        await this.show((path) => fetchJSON(path, AbortSignal.any([signal, patience])));
        [this.shownAt, this.problem] = [Date.now(), ""];
      } catch (error) {
        if (signal.aborted) return;
        this.problem = explain(/** @type {Error} */ (error), patience.aborted);
      }
    }
    showFreshness();
    setTimeout(() => signal.aborted || this.refresh(), REFRESH_MS);
  }
}

const [list, panel] = [new View(showApps, "list"), new View(showChosenApp, "app")];
const views = [list, panel, new View(showNodes, "members"), new View(showWakes, "recent", "plot")];
const refreshAll = () => views.forEach((view) => view.refresh());

function showFreshness() {
  const signedIn = Boolean(sessionStorage.token);
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = byId("cluster").hidden = byId("age").hidden = !signedIn;
  const ages = views.map((view) => Date.now() - view.shownAt);
  views.forEach((view, i) => {
    for (const section of view.sections) section.classList.toggle("stale", view.problem !== "" || ages[i] > STALE_MS);
  });
  update(byId("age"), [`Updated ${Math.floor(Math.max(...ages) / 1000)} s ago`]);
  update(byId("problem"), [views.find((view) => view.problem)?.problem ?? ""]);
}

/** @param {string[]} ends */
function turnTo(ends) {
  [pageEnds, pageEnd] = [ends, ""];
  list.refresh();
}

function openPanel() {
  clearPanel(chosenName(), "Loading…");
  panel.refresh();
  byId("app").scrollIntoView({ block: "nearest" });
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = input("token").value.trim();
  input("token").value = "";
  for (const view of views) [view.shownAt, view.problem] = [Date.now(), ""];
  refreshAll();
});
byId("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem("token");
  location.reload();
});
for (const filter of ["prefix", "state"]) byId(filter).addEventListener("input", () => turnTo([]));
byId("previous").addEventListener("click", () => turnTo(pageEnds.slice(0, -1)));
byId("next").addEventListener("click", () => pageEnd && turnTo([...pageEnds, pageEnd]));
byId("apps").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement && target.hash === location.hash) openPanel(); // no hashchange follows
});
addEventListener("hashchange", openPanel);
document.addEventListener("visibilitychange", refreshAll);
setInterval(showFreshness, 1000);
refreshAll();
