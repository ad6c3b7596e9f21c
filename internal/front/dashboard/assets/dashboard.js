// @ts-check
// Signs in, and keeps the page up to date from the API. Looking wakes no app.
// What a token does not allow is hidden for the reader's sake. Only the API's checks count.
import { act } from "./actions.js";
import { hasToken, isRefusal, signIn, signOut } from "./api.js";
import { latencyPlot, percentiles } from "./charts.js";
import { badge, byId, html, input, row, update } from "./dom.js";
import { NO_WAKE, clearPanel, showLog, showPanel } from "./panel.js";
import { historyTable, releasesTable, requestsTable } from "./records.js";
import { bytes, when } from "./units.js";
import { usageCharts, usageQuery } from "./usage.js";
import { LIVE_MS, View } from "./view.js";
import { waterfall } from "./waterfall.js";

/**
 * @typedef {{name: string, state: string, version: number, owner: string, replicas: string[], failure?: string, home_silent?: boolean, error?: string, suspension?: object, disk_bytes?: number, last_used?: string}} App
 * @typedef {{name: string, state: string, http: string, zone: string}} ClusterNode
 * @typedef {{token?: string, account?: string, role?: string, suspended?: boolean, calls: string[]}} Caller
 * @typedef {import("./view.js").Get} Get
 */

const PAGE = 25;
const USAGE_MS = 60000;

/** @type {Caller | undefined} */
let caller;

const chosenName = () => (caller ? location.hash.slice(1) : "");

/** The tab's history outlasts a sign-in. So each entry notes whose it is, and another's loses its app's name. */
function claimAddress() {
  if (!caller) return;
  const account = caller.account ?? "";
  history.replaceState({ account }, "", history.state && history.state.account !== account ? location.pathname : location.href);
}

/** @type {any} the status of the app in the panel, once that has come */
let opened;

/** @param {string} call its operationId */
const may = (call) => Boolean(caller?.calls.includes(call));
/** @param {string} call */
const mayChange = (call) => may(call) && !opened.suspension;

/** @param {Get} get */
async function showCaller(get) {
  /** @type {Caller} */
  const now = await get("caller").catch((error) => {
    if (isRefusal(error, 403)) signOut("This page needs a token of an account, or the cluster's own.");
    throw error;
  });
  if (JSON.stringify(now) === JSON.stringify(caller)) return;
  caller = now;
  claimAddress();
  document.body.classList.toggle("operator", !now.account);
  update(byId("who"), now.account ? [`${now.token}, role ${now.role} `, now.suspended ? badge("suspended") : ""] : []);
  for (const part of document.querySelectorAll("[data-needs]")) part.toggleAttribute("hidden", !may(part.getAttribute("data-needs") ?? ""));
  for (const view of views) if (view !== identity) view.restart();
}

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
    const state = html("span", { title: app.error ?? app.failure ?? "" }, badge(app.state), app.suspension ? badge("suspended") : "");
    const home = html("span", {}, `${app.owner} `, app.home_silent ? badge("silent") : "");
    return row(app.name, html("a", { href: `#${app.name}` }, app.name), state, `v${app.version}`, home, app.replicas.join(", "), bytes(app.disk_bytes ?? 0), app.last_used ? when(app.last_used) : "");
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

/** @param {string} reason */
function closePanel(reason) {
  opened = undefined;
  clearPanel(chosenName(), reason);
  for (const view of details) view.restart(); // which drops the answers that are on their way
}

/** @param {Get} get */
async function showChosenApp(get) {
  const path = `apps/${encodeURIComponent(chosenName())}`;
  byId("app").hidden = !chosenName();
  if (!chosenName()) return;
  const missing = "There is no such app. It may have been destroyed.";
  if (/^\.+$/.test(chosenName())) return closePanel(missing); // a URL would resolve it
  try {
    const [status, wakes] = await Promise.all([get(path), get(`${path}/wakes`)]);
    if (opened && opened.id !== status.id) closePanel("");
    const before = opened;
    opened = status;
    showPanel(status, wakes);
    byId("restart").hidden = !mayChange("deploy");
    if (!before) {
      for (const view of details) view.restart();
      byId("app").scrollIntoView({ block: "nearest" });
    } else if (before.version !== status.version || Boolean(before.suspension) !== Boolean(status.suspension)) {
      releaseList.refresh();
    }
  } catch (error) {
    if (!isRefusal(error, 400, 403, 404)) throw error; // 400: no app can have that name
    closePanel(isRefusal(error, 403) ? "Your token does not cover this app." : missing);
  }
}

/** @param {Get} get */
async function showWakes(get) {
  /** @type {import("./charts.js").Wake[]} */
  const wakes = await get("wakes");
  update(byId("waterfalls"), wakes.slice(0, 6).map(waterfall));
  update(byId("latency"), wakes.length ? [latencyPlot(wakes)] : []);
  update(byId("percentiles"), [wakes.length ? percentiles(wakes) : NO_WAKE]);
}

/** @param {Get} get */
async function showAccountUsage(get) {
  const step = input("account-step").value;
  const bill = await get(`accounts/${caller?.account}/usage?${usageQuery(step)}`);
  update(byId("account-usage"), usageCharts(bill, bill.apps.flatMap((/** @type {any} */ app) => app.periods ?? []), step));
}

/** @param {Get} get */
async function showAppUsage(get) {
  const step = input("app-step").value;
  const usage = await get(`apps/${opened.name}/usage?${usageQuery(step)}`);
  update(byId("app-usage"), usageCharts(usage, usage.periods ?? [], step));
}

/** @param {Get} get */
async function showAppLog(get) {
  showLog(await get(`apps/${opened.name}/logs?lines=40`));
  update(byId("log-read"), [`Read at ${when(Date.now())}`]);
}

/** @param {Get} get */
async function showRequests(get) {
  update(byId("app-requests"), [requestsTable(await get(`apps/${opened.name}/requests?lines=100&${input("request-filter").value}`))]);
  update(byId("requests-read"), [`The last 100 at most, read at ${when(Date.now())}`]);
}

/** @param {Get} get */
async function showReleases(get) {
  const releases = await get(`apps/${opened.name}/releases`);
  update(byId("app-releases"), [releasesTable(releases, mayChange("deploy"))]);
}

/** @param {Get} get */
async function showHistory(get) {
  update(byId("app-history"), historyTable(await get(`apps/${opened.name}/points`), mayChange("rewind")));
}

/** @param {string} call */
const ofApp = (call) => () => Boolean(opened) && may(call);
// Each read of logs, requests or releases takes a line of the audit. Polling would bury an account's, and spend its token's day.
const onRequest = () => Infinity;

const identity = new View(showCaller, [], hasToken);
const list = new View(showApps, ["list"], () => may("list-apps"));
const panel = new View(showChosenApp, ["app", "wake-times"], () => may("show-app"));
const accountUsage = new View(showAccountUsage, ["account"], () => Boolean(caller?.account), () => USAGE_MS);
const appUsage = new View(showAppUsage, ["usage"], ofApp("read-usage"), () => USAGE_MS);
const log = new View(showAppLog, ["log"], ofApp("read-logs"), () => (opened?.account ? onRequest() : LIVE_MS));
const requests = new View(showRequests, ["requests"], ofApp("read-requests"), onRequest);
const releaseList = new View(showReleases, ["releases"], ofApp("read-releases"), onRequest);
const points = new View(showHistory, ["history"], ofApp("list-points"));
const details = [appUsage, log, requests, releaseList, points];
const views = [
  identity, list, panel, new View(showNodes, ["members"], () => may("list-nodes")), new View(showWakes, ["recent", "plot"], () => may("list-wakes")), accountUsage, ...details,
];

function showFreshness() {
  byId("sign-in").hidden = hasToken();
  byId("sign-out").hidden = !hasToken();
  byId("cluster").hidden = byId("age").hidden = !caller;
  byId("signing-in").hidden = !hasToken() || Boolean(caller);
  for (const view of views) view.markIfStale();
  update(byId("age"), [`Updated ${Math.floor(Math.max(...views.map((view) => view.liveAge())) / 1000)} s ago`]);
  update(byId("problem"), [hasToken() ? (views.find((view) => view.problem)?.problem ?? "") : (sessionStorage.farewell ?? "")]);
}

/** @param {string[]} ends */
function turnTo(ends) {
  [pageEnds, pageEnd] = [ends, ""];
  list.refresh();
}

function openPanel() {
  claimAddress();
  closePanel("Loading…");
  panel.refresh();
  byId("app").hidden = !chosenName();
  byId("app-name").focus({ preventScroll: true });
  byId("app").scrollIntoView({ block: "nearest" });
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(input("token").value.trim());
  input("token").value = "";
  identity.restart();
  showFreshness();
});
byId("sign-out").addEventListener("click", () => {
  history.replaceState(null, "", location.pathname);
  signOut("");
});
for (const filter of ["prefix", "state"]) byId(filter).addEventListener("input", () => turnTo([]));
byId("previous").addEventListener("click", () => turnTo(pageEnds.slice(0, -1)));
byId("next").addEventListener("click", () => pageEnd && turnTo([...pageEnds, pageEnd]));
byId("apps").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLAnchorElement && target.hash === location.hash) openPanel(); // no hashchange follows
});
for (const [id, view] of Object.entries({ "account-step": accountUsage, "app-step": appUsage, "request-filter": requests })) byId(id).addEventListener("input", () => view.refresh());
for (const [id, view] of Object.entries({ "log-again": log, "requests-again": requests, "releases-again": releaseList })) byId(id).addEventListener("click", () => view.refresh());
byId("cluster").addEventListener("click", async ({ target }) => {
  if (!(target instanceof HTMLElement && target.dataset.action)) return;
  if (await act(target.dataset.action, opened, Number(target.dataset.to))) for (const view of [list, panel, points, log]) view.refresh();
});
addEventListener("hashchange", openPanel);
// The next to sign in must not find what the last was shown.
addEventListener("signout", () => (caller ? location.reload() : showFreshness()));
document.addEventListener("visibilitychange", () => views.forEach((view) => view.isPolled() && view.refresh()));
View.onSettled = showFreshness;
setInterval(showFreshness, 1000);
identity.refresh();
