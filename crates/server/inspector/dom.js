// Making elements. Every string reaches the page through here, and only ever as text.

const SVG = "http://www.w3.org/2000/svg";
// What could hide text or reorder it: controls, zero-width characters and direction overrides.
const DECEPTIVE = /(?![\n\u200d])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu;

/** `h("td.number", {title: "…"}, children…)`. Children that are null or false are left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElement(tag), classes, rest);
}

/** The same for SVG, with the attributes always given. */
export function svg(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  return build(document.createElementNS(SVG, tag), classes, rest);
}

/** Replaces an element's children. */
export function fill(element, ...children) {
  const kept = children.flat(Infinity).filter((child) => child != null && child !== false);
  element.replaceChildren(...kept.map((child) => (child instanceof Node ? child : visible(child))));
  return element;
}

/**
 * Fills an element with what `make` comes to, or with its error. A later call for the same element
 * withdraws this one, and the server then stops working on it.
 */
export async function load(element, make) {
  element.loading?.abort();
  const { signal } = (element.loading = new AbortController());
  element.ariaBusy = "true";
  const content = await make(signal).catch((error) => notice("bad", error.message));
  if (!signal.aborted) {
    fill(element, content).ariaBusy = "false";
  }
}

export const notice = (tone, ...children) => h(`div.notice.${tone}`, ...children);

export const badge = (tone, text) => h(`span.badge.${tone}`, text);

export const button = (label, onclick, more) => h("button", { type: "button", onclick, ...more }, label);

/** Rows are lists of cells. A heading that begins with `#` is for numbers. */
export function table(headings, rows) {
  const cell = (tag, content, column) => h(headings[column].startsWith("#") ? `${tag}.number` : tag, content);
  const head = h(
    "tr",
    headings.map((text, column) => cell("th", text.replace("#", ""), column)),
  );
  const body = rows.map((row) =>
    h(
      "tr",
      row.map((content, column) => cell("td", content, column)),
    ),
  );
  return h("table", h("thead", head), h("tbody", body));
}

/** Pairs of a name and a value. Those without a value are left out. */
export function facts(...pairs) {
  const given = pairs.filter(([, value]) => value != null && value !== false);
  return h(
    "dl",
    given.map(([name, value]) => [h("dt", name), h("dd", value)]),
  );
}

function build(element, classes, rest) {
  element.classList.add(...classes);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value != null && value !== false) element.setAttribute(name, visible(value));
  }
  return fill(element, ...rest);
}

/** JSON that hides nothing, and is still the same JSON when it is copied from the page. */
export function visibleJson(value, indent) {
  const escape = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
  const escapeAll = (character) => character.split("").map(escape).join("");
  // A browser copies a space that does not break as an ordinary one.
  return JSON.stringify(value, null, indent).replace(DECEPTIVE, escapeAll).replaceAll("\u00a0", escape);
}

function visible(text) {
  return String(text).replace(DECEPTIVE, (character) => `\\u{${character.codePointAt(0).toString(16)}}`);
}
