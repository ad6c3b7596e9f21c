// @ts-check
// Keeps the token for this tab, and calls the API with it.

const BAD_TOKEN = "That token is wrong or revoked, or has expired.";

export let answeredAt = 0;

export const hasToken = () => Boolean(sessionStorage.token);

/** @param {string} token */
export function signIn(token) {
  if (/\p{Cc}/u.test(token)) return signOut(BAD_TOKEN); // no header can carry it
  sessionStorage.token = token;
  sessionStorage.removeItem("farewell");
}

/** @param {string} reason is shown beside the form */
export function signOut(reason) {
  sessionStorage.removeItem("token");
  sessionStorage.farewell = reason;
  dispatchEvent(new Event("signout"));
}

/** Refusal is the API's own answer to a call that failed. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {{error?: string, output?: string}} body
   */
  constructor(status, body) {
    super(body.error || `Status ${status} from ${location.host}.`);
    this.status = status;
    this.output = body.output;
  }
}

/** @type {(error: unknown, ...statuses: number[]) => boolean} */
export const isRefusal = (error, ...statuses) => error instanceof Refusal && statuses.includes(error.status);

/**
 * @param {string} path
 * @param {RequestInit} options
 * @returns {Promise<any>}
 */
export async function call(path, options) {
  const given = sessionStorage.token;
  const token = String.fromCharCode(...new TextEncoder().encode(given)); // a header takes only bytes
  // Releases have secrets, which must not reach the browser's cache.
  const response = await fetch(`v1/${path}`, { ...options, cache: "no-store", headers: { Authorization: `Bearer ${token}`, Accept: "application/json" } });
  answeredAt = Date.now();
  // A node that is still joining answers in plain text.
  const body = response.headers.get("Content-Type") === "application/json" ? await response.json() : { error: await response.text() };
  if (response.ok) return body;
  const refusal = new Refusal(response.status, body);
  if (response.status === 401 && given && given === sessionStorage.token) signOut(BAD_TOKEN);
  throw refusal;
}
