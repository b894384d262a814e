import { createNote, createSvgElement, formatNumber } from "./elements.js";

const HEIGHT = 230;
const MARGIN = { top: 10, right: 10, bottom: 24, left: 48 };
const INTERVAL_COUNT = 4;

export function createLossChart(evaluations, width) {
  const points = evaluations.filter((point) => point.loss_micros !== null);
  if (points.length < 2) return createNote("The curve appears at version 8.");
  const losses = points.map((point) => point.loss_micros / 1e6);
  const [minLoss, maxLoss] = [Math.min(...losses), Math.max(...losses)];
  const lossRange = Math.max(maxLoss - minLoss, 0.004);
  const [first, last] = [points[0].version, points.at(-1).version];
  const [right, bottom] = [width - MARGIN.right, HEIGHT - MARGIN.bottom];
  const getX = (version) => MARGIN.left + ((version - first) / (last - first)) * (right - MARGIN.left);
  const getY = (loss) => bottom - ((loss - minLoss) / lossRange) * (bottom - MARGIN.top);
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const grid = Array.from({ length: INTERVAL_COUNT + 1 }, (_, index) => {
    const loss = minLoss + (lossRange * index) / INTERVAL_COUNT;
    const y = getY(loss);
    return [
      createSvgElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createLabel(MARGIN.left - 8, y + 4, "end", loss.toFixed(lossRange < 0.1 ? 3 : 2)),
    ];
  });
  const coordinates = points.map((point, index) => `${getX(point.version)},${getY(losses[index])}`);
  const summary = `Loss ${losses[0]} at version ${first}, and ${losses.at(-1)} at version ${last}`;
  return createSvgElement(
    "svg",
    { width, height: HEIGHT, role: "img", "aria-label": summary },
    ...grid.flat(),
    createLabel(MARGIN.left, HEIGHT - 4, "start", `version ${formatNumber(first)}`),
    createLabel(right, HEIGHT - 4, "end", `version ${formatNumber(last)}`),
    createSvgElement("polyline", { points: coordinates.join(" ") }),
    createSvgElement("circle", { cx: getX(last), cy: getY(losses.at(-1)), r: 4 }),
  );
}
