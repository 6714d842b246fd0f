// Builds and updates elements. Strings only ever become text nodes and attribute values.

const SVG_TAGS = ["svg", "path"];

export const UNKNOWN_ROUNDS = "Rounds are unknown without a quorum.";

export const getElement = (id) => document.getElementById(id);

/** A key of `attributes` that starts with "--" sets a CSS custom property. */
export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/** `key` identifies the row across updates. */
export const createRow = (key, cells) =>
  createElement("tr", { "data-key": key }, ...cells.map((cell) => createElement("td", {}, cell)));

export function createTable(headings, rows) {
  const cells = headings.map((heading) => createElement("th", { scope: "col" }, heading));
  return createElement(
    "table",
    { class: "rows" },
    createElement("thead", {}, createElement("tr", {}, ...cells)),
    createElement("tbody", {}, ...rows),
  );
}

export const createPlaceholder = (text) => createElement("p", { class: "empty" }, text);

/** A node's messages put commands in backticks. Returns text and `code` elements. */
export const createMessageParts = (message) =>
  message.split(/`([^`]+)`/).map((text, index) => (index % 2 ? createElement("code", {}, text) : text));

/** Clicking it applies `changes` to the view. */
export const createViewButton = (changes, attributes, ...children) =>
  createElement("button", { "data-view": JSON.stringify(changes), ...attributes }, ...children);

export const createSiteLink = (siteId) =>
  createViewButton({ site: siteId, class: "" }, { class: "link", "data-key": siteId }, siteId);

export const createAxis = (name, labels) =>
  createElement("div", { class: name }, ...labels.map((text) => createElement("span", {}, text)));

/**
 * Updates the content in place, which keeps the focus, selection and scroll position. If the
 * focused element is gone, the container takes the focus, so that no key press opens another site.
 */
export function setContent(id, ...children) {
  const container = getElement(id);
  const focused = document.activeElement;
  const hadFocus = container.contains(focused);
  updateChildren(container, createElement("div", {}, ...children));
  if (hadFocus && document.activeElement !== focused) {
    if (!container.hasAttribute("tabindex")) container.tabIndex = -1;
    (focused.isConnected ? focused : container).focus({ preventScroll: true });
  }
}

const getIdentity = (node) => `${node.nodeName} ${node.dataset?.key}`;

function updateChildren(parent, template) {
  const reusable = Map.groupBy(parent.childNodes, getIdentity);
  const children = [...template.childNodes].map((child) => {
    const node = reusable.get(getIdentity(child))?.shift();
    if (node) updateNode(node, child);
    return node ?? child;
  });
  for (const node of [...reusable.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

function updateNode(node, template) {
  if (node.isEqualNode(template)) return;
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = template.data;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    // The content security policy forbids setting the attribute itself.
    if (name === "style") node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  updateChildren(node, template);
}

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

/** Rounds a half to the even percent, as the report's sentences do. */
export function formatPercent(share, digits = 0) {
  const percent = 100 * share;
  const rounded = digits === 0 && percent % 2 === 0.5 ? Math.floor(percent) : percent;
  return share === null ? "–" : `${rounded.toFixed(digits)}%`;
}

export const formatSeconds = (seconds) =>
  seconds < 1 ? `${Math.round(1000 * seconds)} ms` : `${Number(seconds.toPrecision(3))} s`;

/** Isolates each tag, so that right-to-left text in one cannot reorder the text around it. */
export const createCohortLabel = ({ room_type, hardware }) =>
  createElement(
    "span",
    { class: "cohort" },
    createElement("bdi", {}, room_type || (hardware ? "" : "untagged")),
    " ",
    createElement("bdi", { class: "muted" }, hardware),
  );
