// @ts-check
// Builds the page from text nodes only, so that nothing an app says can become markup.

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {string} namespace
 * @returns {(tag: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => Element}
 */
const builder = (namespace) => (tag, attributes, ...children) => {
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
};

export const html = builder("http://www.w3.org/1999/xhtml");
export const svg = builder("http://www.w3.org/2000/svg");

/** @param {string} state */
export const badge = (state) => html("span", { class: "state", "data-state": state }, state);

/** @param {string} id */
export const input = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** @type {(key: string | number, ...cells: (Node | string)[]) => Element} */
export const row = (key, ...cells) => html("tr", { "data-key": key }, ...cells.map((cell) => html("td", {}, cell)));

/** @param {string} text */
export const note = (text) => html("p", { class: "note" }, text);

/**
 * @param {string[]} heads
 * @param {Element[]} rows
 * @param {string} none stands for a table without rows
 */
export const table = (heads, rows, none) =>
  rows.length ? html("table", {}, html("thead", {}, html("tr", {}, ...heads.map((head) => html("th", {}, head)))), html("tbody", {}, ...rows)) : note(none);

/** @param {Node} node */
const identity = (node) => `${node.nodeName} ${node instanceof Element ? node.getAttribute("data-key") : ""}`;

/**
 * Gives parent these children, and touches only what differs, so that selection, focus and
 * scrolling survive. An element with a data-key follows its key when its neighbours come and go.
 * @param {Element} parent
 * @param {(Node | string)[]} children
 */
export function update(parent, children) {
  const wanted = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const unused = Map.groupBy(parent.childNodes, identity);
  const nodes = wanted.map((node) => {
    const old = unused.get(identity(node))?.shift();
    if (old) patch(old, node);
    return old ?? node;
  });
  for (const node of [...unused.values()].flat()) node.remove();
  nodes.forEach((node, i) => {
    if (parent.childNodes[i] !== node) parent.insertBefore(node, parent.childNodes[i] ?? null);
  });
}

/**
 * @param {Node} old
 * @param {Node} node
 */
function patch(old, node) {
  if (old.isEqualNode(node)) return;
  if (old instanceof Element && node instanceof Element) {
    // Whether a <details> is open is the reader's choice.
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name) && name !== "open") old.removeAttribute(name);
    for (const { name, value } of node.attributes) old.setAttribute(name, value);
    update(old, [...node.childNodes]);
  } else {
    old.nodeValue = node.nodeValue;
  }
}
