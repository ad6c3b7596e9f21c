// @ts-check
// Keeps parts of the page fresh, and says when they are not.
import { Refusal, answeredAt, call, hasToken } from "./api.js";
import { byId } from "./dom.js";

/** @typedef {(path: string) => Promise<any>} Get */

export const LIVE_MS = 3000;
const LATE_MS = 6000;
const PATIENCE_MS = 15000; // the API waits 10 s for a quorum, and then says that it has none

/**
 * @param {Error} error
 * @param {boolean} timedOut
 */
function explain(error, timedOut) {
  if (timedOut && Date.now() - answeredAt < LIVE_MS + LATE_MS) return `${location.host} answers, but is still waiting for other nodes.`;
  return timedOut || error instanceof TypeError ? `No answer from ${location.host}. Every node serves this page.` : error.message;
}

/** A view keeps some sections of the page fresh, at its own pace, so a slow one holds no other up. */
export class View {
  static onSettled = () => {};
  problem = "";
  #shownAt = Date.now();
  #latest = new AbortController();

  /**
   * @param {(get: Get) => Promise<void>} show
   * @param {string[]} sections
   * @param {() => boolean} isWanted
   * @param {() => number} gap in ms between refreshes
   */
  constructor(show, sections, isWanted, gap = () => LIVE_MS) {
    this.show = show;
    this.sections = sections.map(byId);
    this.isWanted = () => hasToken() && isWanted();
    this.gap = gap;
  }

  isPolled = () => this.gap() < Infinity;

  /** The age in ms of what it shows, if that should be live. */
  liveAge = () => (this.isWanted() && this.gap() === LIVE_MS ? Date.now() - this.#shownAt : 0);

  markIfStale() {
    const isStale = this.isWanted() && (this.problem !== "" || Date.now() - this.#shownAt > this.gap() + LATE_MS);
    for (const section of this.sections) section.classList.toggle("stale", isStale);
  }

  /** Refreshes for a new subject. */
  restart() {
    [this.#shownAt, this.problem] = [Date.now(), ""];
    this.refresh();
  }

  /** Refreshes now and from now on. What an earlier call still waits for is dropped. */
  async refresh() {
    this.#latest.abort();
    const { signal } = (this.#latest = new AbortController());
    if (!this.isWanted()) return View.onSettled();
    let gap = this.gap();
    if (!document.hidden || !this.isPolled()) {
      const patience = AbortSignal.timeout(PATIENCE_MS);
      try {
        await this.show((path) => call(path, { signal: AbortSignal.any([signal, patience]) }));
        [this.#shownAt, this.problem] = [Date.now(), ""];
      } catch (error) {
        if (signal.aborted) return;
        this.problem = explain(/** @type {Error} */ (error), patience.aborted);
        if (!(error instanceof Refusal) || error.status >= 500) gap = LIVE_MS; // or the warning would outlast its cause
      }
    }
    View.onSettled();
    if (gap < Infinity) setTimeout(() => signal.aborted || this.refresh(), gap);
  }
}
