// Builds elements. Strings only ever become text nodes and attribute values.

export const getElement = (id) => document.getElementById(id);

/** A key of `attributes` that starts with "--" sets a CSS custom property. */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("--")) element.style.setProperty(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement(
    "table",
    { class: "rows" },
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))),
  );
}

export const createPlaceholder = (text) => createElement("p", { class: "empty" }, text);

/** Clicking it explains the site. */
export const createSiteLink = (siteId) =>
  createElement("button", { class: "link", "data-site-id": siteId }, siteId);

/** Leaves equal content in place, so that a refresh keeps the focus, selection and tooltip. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

export const formatCount = (count) => count.toLocaleString("en-US");

export const formatPercent = (share, digits = 0) => `${(100 * share).toFixed(digits)}%`;

export const formatSeconds = (seconds) =>
  seconds < 1 ? `${Math.round(1000 * seconds)} ms` : `${Number(seconds.toPrecision(3))} s`;
