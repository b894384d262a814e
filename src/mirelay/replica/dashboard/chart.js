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
function createCurve(points, breaks, { name, field, divisor, minRange, unit }) {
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
  // Figures of two secret datasets are not comparable, so no line joins them.
  const startsSeries = points.map(({ version }, index) => !index || breaks.some((item) => points[index - 1].version <= item && item < version));
  const marks = values.flatMap((value, index) => {
    const [x, y] = [getX(index), getY(value)];
    const line = startsSeries[index] ? [] : createSvgElement("line", { class: "curve", x1: getX(index - 1), y1: getY(values[index - 1]), x2: x, y2: y });
    const endsSeries = startsSeries[index + 1] ?? true;
    return [line, endsSeries ? createSvgElement("circle", { cx: x, cy: y, r: 4 }) : []].flat();
  });
  const describePoint = (index) => `${values.at(index)}${unit} at version ${points.at(index).version}`;
  const start = startsSeries.lastIndexOf(true);
  const summary = `${name} ${start < points.length - 1 ? `${describePoint(start)}, and ` : ""}${describePoint(-1)}`;
  return createSvgElement(
    "svg",
    { height: HEIGHT, role: "img", "aria-label": summary },
    ...grid.flat(),
    createLabel(0, HEIGHT - 4, "start", `version ${formatNumber(first)}`),
    createLabel("100%", HEIGHT - 4, "end", `version ${formatNumber(last)}`),
    ...marks,
  );
}

export function createChart(evaluations, breaks) {
  const children = METRICS.flatMap((metric) => {
    const points = evaluations.filter((point) => point[metric.field] != null);
    return points.length < 2 ? [] : [createNote(metric.name), createCurve(points, breaks, metric)];
  });
  if (children.length && breaks.some((item) => item < evaluations.at(-1).version)) {
    children.push(createNote("A gap marks a change of the held-out examples. Figures across it are not comparable."));
  }
  return children.length ? children : [createNote("The curve appears once two versions are evaluated.")];
}
