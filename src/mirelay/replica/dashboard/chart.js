import { createNote, createSvgElement, formatNumber } from "./elements.js";

const HEIGHT = 130;
const MARGIN = { top: 10, bottom: 24 };
const INTERVAL_COUNT = 2;
const METRICS = [
  { name: "Accuracy", field: "accuracy_percent", divisor: 1, minRange: 2, unit: "%" },
  { name: "Word error rate", field: "word_error_percent", divisor: 1, minRange: 2, unit: "%" },
  { name: "Loss", field: "loss_micros", divisor: 1e6, minRange: 0.004, unit: "" },
];

// Horizontal coordinates are percentages, so the chart follows its container's width.
function createCurve(points, { name, field, divisor, minRange, unit }) {
  const values = points.map((point) => point[field] / divisor);
  const minimum = Math.min(...values);
  const range = Math.max(Math.max(...values) - minimum, minRange);
  const [first, last] = [points[0].version, points.at(-1).version];
  const bottom = HEIGHT - MARGIN.bottom;
  const getX = (index) => `${(100 * (points[index].version - first)) / (last - first)}%`;
  const getY = (value) => bottom - ((value - minimum) / range) * (bottom - MARGIN.top);
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const grid = Array.from({ length: INTERVAL_COUNT + 1 }, (_, index) => {
    const value = minimum + (range * index) / INTERVAL_COUNT;
    const y = getY(value);
    return [
      createSvgElement("line", { x1: 0, x2: "100%", y1: y, y2: y }),
      createLabel(-8, y + 4, "end", `${Number(value.toPrecision(3))}${unit}`),
    ];
  });
  const segments = values.slice(1).map((value, index) => {
    const start = { x1: getX(index), y1: getY(values[index]) };
    return createSvgElement("line", { class: "curve", ...start, x2: getX(index + 1), y2: getY(value) });
  });
  const summary = `${name} ${values[0]}${unit} at version ${first}, and ${values.at(-1)}${unit} at version ${last}`;
  return createSvgElement(
    "svg",
    { height: HEIGHT, role: "img", "aria-label": summary },
    ...grid.flat(),
    createLabel(0, HEIGHT - 4, "start", `version ${formatNumber(first)}`),
    createLabel("100%", HEIGHT - 4, "end", `version ${formatNumber(last)}`),
    ...segments,
    createSvgElement("circle", { cx: "100%", cy: getY(values.at(-1)), r: 4 }),
  );
}

export function createChart(evaluations) {
  const children = METRICS.flatMap((metric) => {
    const points = evaluations.filter((point) => point[metric.field] != null);
    return points.length < 2 ? [] : [createNote(metric.name), createCurve(points, metric)];
  });
  return children.length ? children : [createNote("The curve appears once two versions are evaluated.")];
}
