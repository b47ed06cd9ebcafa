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

export const createHeading = (title, detail) => html("div", "heading", html("h2", {}, title), detail);
export const createBadge = (text, tone) => html("span", `badge ${tone}`, text);
export const createNote = (text) => html("p", "note", text);
export const createPlaceholder = (text) => html("p", "empty", text);

export function createLegend(keys) {
  return html(
    "div",
    "legend",
    keys.map(({ label, tone, kind }) => html("span", `key ${tone} ${kind ?? ""}`, label)),
  );
}

// A cell is a string, or a pair of a string and its tone.
export function createTable(columnNames, rows, className = "") {
  const createCell = (cell) => (Array.isArray(cell) ? html("td", cell[1], cell[0]) : html("td", {}, cell));
  return html(
    "table",
    className,
    html(
      "thead",
      {},
      html(
        "tr",
        {},
        columnNames.map((name) => html("th", {}, name)),
      ),
    ),
    html(
      "tbody",
      {},
      rows.map((row) => html("tr", {}, row.map(createCell))),
    ),
  );
}
