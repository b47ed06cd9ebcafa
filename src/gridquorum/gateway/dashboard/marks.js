// Draws a chart's series and rules as SVG.
//
// A series has `points` of [x, y] and a `kind`: line, or steps, area, bars, dots or rings, whose points last
// for one interval from x. A rule is a labelled line at an `x` or a `y`.

import { svg } from "./dom.js";
import { INTERVAL_MS } from "./format.js";

export function drawSeries({ kind, points }, { toX, toY, zeroY }) {
  if (kind === "dots" || kind === "rings") {
    const r = Math.min(Math.max(0.4 * (toX(INTERVAL_MS) - toX(0)), 1.5), 3);
    return points.map(([x, y]) =>
      svg("circle", { class: `mark ${kind}`, cx: toX(x + INTERVAL_MS / 2), cy: toY(y), r }),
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

export function drawRule({ x, y, label, tone }, { left, right, top, bottom, toX, toY }) {
  const [x1, x2, y1, y2] = x === undefined ? [left, right, toY(y), toY(y)] : [toX(x), toX(x), top, bottom];
  const text = label && svg("text", { x: x1 + 5, y: x === undefined ? y1 - 5 : y1 + 12 }, label);
  return svg("g", `rule ${tone}`, svg("line", { x1, x2, y1, y2 }), text);
}
