// @ts-check
// Restarts, rolls back and rewinds, once the user has read what that does and agreed.
import { Refusal, call } from "./api.js";
import { byId, html, input } from "./dom.js";
import { duration } from "./units.js";

/**
 * @typedef {import("./records.js").Release} Release
 * @typedef {object} Plan
 * @property {string[]} effects
 * @property {Record<string, string>} [choices] the labels of the body's optional switches
 * @property {string} path
 * @property {object} body
 */

const dialog = /** @type {HTMLDialogElement} */ (byId("confirm"));

/** @param {string[]} names of the variables that would change */
const variables = (names) => ({
  effects: names.length ? [`These variables go back too, unless you keep them: ${names.join(", ")}.`] : [],
  choices: /** @type {Record<string, string>} */ (names.length ? { keep_env: "Keep the current variables" } : {}),
});

/** @type {(name: string) => Promise<Plan>} */
const planRestart = async (name) => ({
  effects: ["This boots the app afresh, as a new release. It loses what it holds in memory, and keeps its data."], path: `apps/${name}/releases`, body: { note: "restart" },
});

/** @type {(name: string, to: number) => Promise<Plan>} */
async function planRollback(name, to) {
  /** @type {Release[]} */
  const releases = await call(`apps/${name}/releases`, {});
  const [now, then] = [releases.at(-1), releases.find(({ version }) => version === to)].map((release) => release?.env ?? {});
  const { effects, choices } = variables(Object.keys({ ...now, ...then }).filter((key) => now[key] !== then[key]).sort());
  return {
    effects: [`This makes a new release with the code and settings of v${to}. The database and /data stay as they are, so no migration is undone.`, ...effects],
    choices, path: `apps/${name}/releases`, body: { rollback: to },
  };
}

/** @type {(name: string, to: number) => Promise<Plan>} */
async function planRewind(name, to) {
  const preview = await call(`apps/${name}/rewind?to=${to}`, {});
  const { id, time, label, cause, version } = preview.point;
  const { effects, choices } = variables(preview.variables ?? []);
  if (preview.point_has_cache) choices.load_cache = "Load the jobs and keys that the cache had at that point";
  return {
    effects: [
      `This takes the database, /data and code back to point ${id} (${label || cause}), with v${version}.`,
      `It discards all that was written to the database and /data since ${new Date(time).toLocaleString()}, ${duration(Math.max(0, Date.now() - Date.parse(time)))} ago. The present becomes a point, so another rewind can bring that back.`,
      preview.undo_has_cache ? "It empties the cache, and keeps a copy that such a rewind can load." : "It empties the cache for good.",
      preview.uncounted ? `Its queued jobs could not be counted: ${preview.uncounted}` : `Queued jobs of ${preview.counted ?? 'BullMQ and Sidekiq'} that this drops: ${preview.queued_jobs ?? 0}.`,
      ...effects,
    ],
    choices, path: `apps/${name}/rewind`, body: { to: id, made_at: time },
  };
}

/** @type {Record<string, [verb: string, target: (to: number) => string, plan: (name: string, to: number) => Promise<Plan>]>} */
const ACTIONS = {
  restart: ["Restart", () => "", planRestart],
  rollback: ["Roll back", (to) => ` to v${to}`, planRollback],
  rewind: ["Rewind", (to) => ` to point ${to}`, planRewind],
};

/** @param {string} text */
const said = (text) => html("p", {}, text);
/** @param {string} text */
const failed = (text) => html("p", { class: "failed" }, text);
/** @param {string | undefined} text */
const printed = (text) => (text ? [html("pre", { tabindex: 0, "aria-label": "Output" }, text)] : []);

/**
 * @param {Element[]} content
 * @param {string} leave what the button that closes the dialog says
 * @param {string} proceed what the other says, if it is offered
 */
function show(content, leave, proceed = "") {
  byId("confirm-text").replaceChildren(...content);
  byId("confirm-choices").replaceChildren();
  [byId("cancel").textContent, byId("proceed").textContent, byId("proceed").hidden] = [leave, proceed, !proceed];
  if (!dialog.open) dialog.showModal();
  byId("cancel").focus();
}

/**
 * @param {Plan} plan
 * @param {any} app its status when the user chose it
 * @returns {Promise<Element[]>} what came of it
 */
async function carryOut({ path, body }, app) {
  try {
    const now = await call(`apps/${app.name}`, {});
    if (now.id !== app.id || now.version !== app.version) return [failed(`${app.name} has had another release meanwhile, so nothing was done. Look at it, and try again.`)];
    const outcome = await call(path, { method: "POST", body: JSON.stringify(body) });
    return [
      said(`Done. ${app.name} is now at v${outcome.version}.${outcome.undo ? ` To undo that, rewind to point ${outcome.undo}.` : ""}`),
      ...(outcome.boot_failure ? [failed(`But it did not boot: ${outcome.boot_failure}`)] : []), ...printed(outcome.output),
    ];
  } catch (error) {
    if (error instanceof Refusal) return [failed(error.message), ...printed(error.output)];
    return [failed(`No answer came from ${location.host}, so this may or may not have happened. Look at the releases before you try again.`)];
  }
}

/** @type {object | undefined} stands for the action that has the dialog */
let current;
let isWorking = false;

/**
 * @param {string} action
 * @param {any} app its status
 * @param {number} to a release or a point
 * @returns {Promise<boolean>} whether anything may have changed
 */
export async function act(action, app, to) {
  if (isWorking) {
    dialog.showModal(); // one at a time, so that no outcome goes unseen
    return false;
  }
  const [verb, target, makePlan] = ACTIONS[action];
  const own = (current = {});
  byId("confirm-title").textContent = `${verb} ${app.name}${target(to)}${app.account ? ` (account ${app.account})` : ""}`;
  show([said("Finding out what this would do…")], "Cancel");
  const plan = await makePlan(app.name, to).catch((/** @type {Error} */ error) => error);
  if (current !== own || !dialog.open) return false;
  if (plan instanceof Error) {
    show([failed(`Nothing was done: ${plan.message}`)], "Close");
    return false;
  }
  show(plan.effects.map(said), "Cancel", verb);
  const choices = Object.entries(plan.choices ?? {});
  byId("confirm-choices").append(...choices.map(([id, label]) => html("label", {}, html("input", { id, type: "checkbox" }), ` ${label}`)));
  const agreed = await new Promise((resolve) => {
    byId("proceed").onclick = (event) => event.detail > 1 || resolve(true); // the rest of a double click is no consent
    dialog.onclose = () => dialog.open || resolve(false);
  });
  if (!agreed) return false;

  const body = { ...plan.body, ...Object.fromEntries(choices.map(([id]) => [id, input(id).checked])) };
  isWorking = true;
  show([said("Working. Keep this page open until it is done.")], "Hide");
  const outcome = await carryOut({ ...plan, body }, app);
  isWorking = false;
  show(outcome, "Close");
  return true;
}

byId("cancel").addEventListener("click", () => dialog.close());
