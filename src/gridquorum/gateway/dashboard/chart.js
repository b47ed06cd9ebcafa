// A chart that fits its container, with a readout of the values at a cursor. The mouse, a tap and the arrow
// keys move the cursor, and a redraw keeps it.
//
// Its options are `title`; `createXAxis`, which gets the number of labels that fit; `positions`, the
// ascending x values that the cursor can select, with `defaultPosition`, `formatPosition` and `cursorOffset`;
// and `panels`, each with a `height`, a `y` axis, `series` and `rules`. The readout has the labelled series.

import { html, svg } from "./dom.js";
import { drawRule, drawSeries } from "./marks.js";
import { patchChildren } from "./patch.js";

const MARGIN = { left: 58, right: 22, top: 8, bottom: 32 };
const PANEL_GAP_PX = 20;
const MIN_LABEL_SPACING_PX = 46;
const STEP_BY_KEY = { ArrowLeft: -1, ArrowRight: 1, PageDown: -4, PageUp: 4, Home: -Infinity, End: Infinity };

function drawPanel({ y, height, series, rules = [] }, top, { left, right, toX }) {
  const bottom = top + height;
  const toY = (value) => bottom - y.project(value) * height;
  const frame = { left, right, top, bottom, toX, toY, zeroY: toY(Math.min(Math.max(0, y.low), y.high)) };
  return svg(
    "g",
    {},
    y.ticks.flatMap((tick) => [
      svg("line", { class: "gridline", x1: left, x2: right, y1: toY(tick), y2: toY(tick) }),
      svg("text", { x: left - 8, y: toY(tick) + 4, "text-anchor": "end" }, tick ? y.format(tick) : "0"),
    ]),
    series.filter(({ points }) => points.length).map((item) => svg("g", item.tone, drawSeries(item, frame))),
    rules.map((rule) => drawRule(rule, frame)),
  );
}

function drawXLabels(x, toX, bottom) {
  const drawLabel = (tick, offset, text, name) =>
    text && svg("text", { class: name, x: toX(tick), y: bottom + offset, "text-anchor": "middle" }, text);
  return x.ticks.flatMap((tick, index) => [
    drawLabel(tick, 16, x.format(tick), "tick"),
    drawLabel(tick, 29, x.formatDate?.(tick, index), "date"),
  ]);
}

function listReadoutItems(panels, position) {
  return panels.flatMap(({ y, series }) =>
    series
      .filter(({ label }) => label)
      .map(({ label, tone, kind, points, format = y.format }) => {
        const point = points.find(([x]) => x === position);
        return html(
          "span",
          `key ${tone} ${kind}`,
          `${label} `,
          html("b", {}, point ? format(point[1]) : "–"),
        );
      }),
  );
}

class Chart extends HTMLElement {
  #resizeObserver = new ResizeObserver(() => this.#draw());
  #readout = html("div", "readout");
  #cursor = svg("line", "cursor");
  #image = svg("svg", {});
  // Null while the cursor follows `defaultPosition`.
  #selectedPosition = null;
  #toCursorX = () => 0;

  connectedCallback() {
    Object.assign(this, { tabIndex: 0, role: "slider", ariaLabel: this.options.title });
    this.replaceChildren(this.#readout, this.#image);
    this.#image.onpointermove = this.#image.onpointerdown = (event) => this.#selectAtPointer(event);
    // A finger leaves when it is lifted, and its selection must outlast that.
    this.#image.onpointerleave = () => document.activeElement === this || this.#select(null);
    this.onblur = () => this.#select(null);
    this.onkeydown = (event) => this.#selectByKey(event);
    this.#resizeObserver.observe(this);
    this.#draw();
  }

  disconnectedCallback() {
    this.#resizeObserver.disconnect();
  }

  setOptions(options) {
    this.options = options;
    this.#draw();
  }

  #draw() {
    const { createXAxis, panels, cursorOffset = 0 } = this.options;
    const [left, right] = [MARGIN.left, this.clientWidth - MARGIN.right];
    if (right <= left) return;
    const x = createXAxis((right - left) / MIN_LABEL_SPACING_PX);
    const toX = (value) => left + x.project(value) * (right - left);
    let bottom = MARGIN.top - PANEL_GAP_PX;
    const groups = panels.map((panel) => {
      bottom += PANEL_GAP_PX + panel.height;
      return drawPanel(panel, bottom - panel.height, { left, right, toX });
    });
    this.#image.setAttribute("height", bottom + MARGIN.bottom);
    this.#cursor.setAttribute("y1", MARGIN.top);
    this.#cursor.setAttribute("y2", bottom);
    this.#image.replaceChildren(...groups, svg("g", {}, drawXLabels(x, toX, bottom)), this.#cursor);
    this.#toCursorX = (position) => toX(position + cursorOffset);
    this.#select(this.#selectedPosition);
  }

  #findNearestIndex(getDistance) {
    const distances = this.options.positions.map((position) => Math.abs(getDistance(position)));
    return distances.indexOf(Math.min(...distances));
  }

  #getIndex() {
    const target = this.#selectedPosition ?? this.options.defaultPosition;
    return this.#findNearestIndex((position) => position - target);
  }

  #select(selectedPosition) {
    this.#selectedPosition = selectedPosition;
    const { positions, panels, formatPosition } = this.options;
    const index = this.#getIndex();
    const position = positions[index];
    const items = [html("strong", {}, formatPosition(position)), ...listReadoutItems(panels, position)];
    const ariaValueText = items.map((item) => item.textContent).join(", ");
    patchChildren(this.#readout, items);
    Object.assign(this, { ariaValueNow: index, ariaValueMax: positions.length - 1, ariaValueText });
    for (const name of ["x1", "x2"]) this.#cursor.setAttribute(name, this.#toCursorX(position));
    this.#cursor.classList.toggle("selected", selectedPosition !== null);
  }

  #selectAtPointer({ type, clientX }) {
    const pointerX = clientX - this.getBoundingClientRect().left;
    if (type === "pointerdown") this.focus({ preventScroll: true, focusVisible: false });
    this.#select(this.options.positions[this.#findNearestIndex((x) => this.#toCursorX(x) - pointerX)]);
  }

  #selectByKey(event) {
    const { positions } = this.options;
    if (event.key === "Escape") this.#select(null);
    if (!(event.key in STEP_BY_KEY) || event.altKey) return;
    event.preventDefault();
    const index = this.#getIndex() + STEP_BY_KEY[event.key];
    this.#select(positions[Math.min(Math.max(index, 0), positions.length - 1)]);
  }
}

customElements.define("value-chart", Chart);

export const createChart = (options) => Object.assign(document.createElement("value-chart"), { options });
