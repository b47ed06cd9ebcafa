// Builds elements. A string child becomes a text node, so a member's text is never parsed as markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  const entries = typeof attributes === "string" ? { class: attributes } : attributes;
  for (const [name, value] of Object.entries(entries)) element.setAttribute(name, value);
  element.append(...children.flat().filter(Boolean));
  return element;
}

// `attributes` is an object, or else the class names.
export const html = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);

export const findElement = (selector) => document.querySelector(selector);
export const createHeading = (title, detail) => html("div", "heading", html("h2", {}, title), detail);
export const createBadge = (text, tone) => html("span", `badge ${tone}`, text);
export const createNote = (...children) => html("p", "note", ...children);
export const createParagraph = (...children) => html("p", {}, ...children);
export const createPlaceholder = (text) => html("p", "empty", text);
export const createDisclosure = (title, ...children) =>
  html("details", "disclosure", html("summary", {}, title), ...children);

export const createCommand = (command) => html("code", {}, command);

// Each part is an element, or a text whose parts between backticks are commands.
export function createNextStep(...parts) {
  const splitText = (text) => text.split("`").map((part, index) => (index % 2 ? createCommand(part) : part));
  const children = parts.flatMap((part) => (typeof part === "string" ? splitText(part) : part));
  return createParagraph(html("b", {}, "Next step: "), children);
}

// It is focusable, so that the keyboard can scroll it.
export const createScrollRegion = (label, ...children) =>
  html("div", { class: "scrolling", role: "region", tabindex: 0, "aria-label": label }, ...children);

// `entries` are pairs of a term and its explanation.
export function createGlossary(title, entries) {
  const items = entries.flatMap(([term, text]) => [html("dt", {}, term), html("dd", {}, text)]);
  return createDisclosure(title, html("dl", {}, items));
}

// A cell is a string, or a pair of a string and its tone.
export function createTable(columnNames, rows, className = "") {
  const createCell = (cell) => (Array.isArray(cell) ? html("td", cell[1], cell[0]) : html("td", {}, cell));
  const headerCells = columnNames.map((name) => html("th", {}, name));
  const bodyRows = rows.map((row) => html("tr", {}, row.map(createCell)));
  return html(
    "table",
    className,
    html("thead", {}, html("tr", {}, headerCells)),
    html("tbody", {}, bodyRows),
  );
}
