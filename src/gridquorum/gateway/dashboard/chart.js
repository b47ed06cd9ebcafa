// An SVG chart that fits its container and shows the values under the pointer.
//
// A series has a `label`, a `tone`, `points` of [x, y] and a `kind`: line, or steps, area, bars or dots,
// whose points last for one interval from x. A rule is a labelled line at an `x` or a `y`.

import { html, svg } from "./dom.js";
import { INTERVAL_MS } from "./format.js";

const MARGIN = { left: 58, right: 8, top: 8, bottom: 20 };
const MIN_TICK_SPACING_PX = 44;

const drawers = new WeakMap();
const resizeObserver = new ResizeObserver((entries) => {
  for (const { target, contentRect } of entries) {
    if (contentRect.width) drawers.get(target)(contentRect.width);
  }
});

export function releaseCharts(container) {
  container.querySelectorAll(".chart").forEach((chart) => resizeObserver.unobserve(chart));
}

// `options` has `title`, `height`, `x`, `y` and `series`; and optionally `rules`, `hidesX` and `formatX`.
export function createChart(options) {
  const container = html("div", { class: "chart", role: "img", "aria-label": options.title });
  container.style.height = `${options.height}px`;
  drawers.set(container, (width) => drawChart(container, options, width));
  resizeObserver.observe(container);
  return container;
}

function drawChart(container, options, width) {
  const { x, y, height, series, rules = [], hidesX } = options;
  const [left, right] = [MARGIN.left, width - MARGIN.right];
  const [top, bottom] = [MARGIN.top, height - (hidesX ? 4 : MARGIN.bottom)];
  const toX = (value) => left + x.project(value) * (right - left);
  const toY = (value) => bottom - y.project(value) * (bottom - top);
  const frame = { left, right, top, bottom, toX, toY, zeroY: toY(Math.min(Math.max(0, y.low), y.high)) };
  const stride = Math.ceil((x.ticks.length * MIN_TICK_SPACING_PX) / (right - left));
  const xTicks = hidesX ? [] : x.ticks.filter((_, index) => index % stride === 0);
  const image = svg(
    "svg",
    { width, height },
    y.ticks.flatMap((tick) => [
      svg("line", { class: "gridline", x1: left, x2: right, y1: toY(tick), y2: toY(tick) }),
      svg("text", { x: left - 8, y: toY(tick) + 4, "text-anchor": "end" }, tick ? y.format(tick) : "0"),
    ]),
    xTicks.map((tick) =>
      svg("text", { x: toX(tick), y: height - 3, "text-anchor": "middle" }, x.format(tick)),
    ),
    series.filter(({ points }) => points.length).map((item) => svg("g", item.tone, drawSeries(item, frame))),
    rules.map((rule) => drawRule(rule, frame)),
  );
  container.replaceChildren(image);
  attachTooltip(container, image, options, frame);
}

function drawSeries({ kind, points }, { toX, toY, zeroY }) {
  if (kind === "dots") {
    const r = Math.min(Math.max(0.4 * (toX(INTERVAL_MS) - toX(0)), 1.5), 3);
    return points.map(([x, y]) =>
      svg("circle", { class: "mark", cx: toX(x + INTERVAL_MS / 2), cy: toY(y), r }),
    );
  }
  if (kind === "bars") {
    return points.map(([x, y]) => {
      const width = toX(x + INTERVAL_MS) - toX(x);
      const vertical = { y: Math.min(toY(y), zeroY), height: Math.abs(toY(y) - zeroY) };
      return svg("rect", {
        class: "mark",
        x: toX(x) + width * 0.12,
        width: width * 0.76,
        rx: 1.5,
        ...vertical,
      });
    });
  }
  if (kind === "line") {
    const [lastX, lastY] = points.at(-1);
    return [
      svg("polyline", { class: "stroke", points: points.map(([x, y]) => `${toX(x)},${toY(y)}`).join(" ") }),
      svg("circle", { class: "mark", cx: toX(lastX), cy: toY(lastY), r: 3 }),
    ];
  }
  // An interval without a value interrupts the line.
  const isJoined = (index) => points[index - 1]?.[0] === points[index][0] - INTERVAL_MS;
  const steps = points.map(
    ([x, y], index) => `${isJoined(index) ? "L" : "M"}${toX(x)},${toY(y)}H${toX(x + INTERVAL_MS)}`,
  );
  const columns = points.map(([x, y]) => `M${toX(x)},${zeroY}V${toY(y)}H${toX(x + INTERVAL_MS)}V${zeroY}Z`);
  return [
    kind === "area" && svg("path", { class: "area", d: columns.join("") }),
    svg("path", { class: "stroke", d: steps.join("") }),
  ];
}

function drawRule({ x, y, label, tone }, { left, right, top, bottom, toX, toY }) {
  const [x1, x2, y1, y2] = x === undefined ? [left, right, toY(y), toY(y)] : [toX(x), toX(x), top, bottom];
  const text = label && svg("text", { x: x1 + 5, y: x === undefined ? y1 - 5 : y1 + 12 }, label);
  return svg("g", `rule ${tone}`, svg("line", { x1, x2, y1, y2 }), text);
}

function attachTooltip(container, image, { x, y, series, formatX = x.format }, { toX, top, bottom, right }) {
  const labelled = series.filter(({ label }) => label);
  const xs = [...new Set(labelled.flatMap(({ points }) => points.map((point) => point[0])))];
  if (!xs.length) return;
  const toCenter = (value) => toX(labelled[0].kind === "line" ? value : value + INTERVAL_MS / 2);
  const cursor = svg("line", { class: "cursor", y1: top, y2: bottom });
  const tooltip = html("div", "tooltip");
  image.onpointermove = (event) => {
    const pointerX = event.clientX - container.getBoundingClientRect().left;
    const getDistance = (value) => Math.abs(toCenter(value) - pointerX);
    const nearest = xs.reduce((best, value) => (getDistance(value) < getDistance(best) ? value : best));
    const centerX = toCenter(nearest);
    const rows = labelled.flatMap(({ label, tone, points }) =>
      points
        .filter((point) => point[0] === nearest)
        .map((point) => html("span", `key ${tone}`, `${label} ${y.format(point[1])}`)),
    );
    cursor.setAttribute("x1", centerX);
    cursor.setAttribute("x2", centerX);
    tooltip.replaceChildren(html("strong", {}, formatX(nearest)), ...rows);
    image.append(cursor);
    container.append(tooltip);
    tooltip.style.left = `${centerX > right / 2 ? centerX - tooltip.offsetWidth - 10 : centerX + 10}px`;
  };
  image.onpointerleave = () => [cursor, tooltip].forEach((element) => element.remove());
}
