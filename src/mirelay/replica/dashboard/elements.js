// Builds elements. Strings always become text nodes, so text from the ledger cannot be markup.

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// A row's first cell identifies it across refreshes.
export function createTable(headings, rows, className = "") {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      { "data-key": cells[0].dataset?.key ?? cells[0].textContent ?? cells[0] },
      ...cells.map((cell) => createElement(tag, {}, cell)),
    );
  return createElement(
    "table",
    { class: className },
    ...(headings.length ? [createRow("th", headings)] : []),
    ...rows.map((cells) => createRow("td", cells)),
  );
}

export function createBadge(text, tone) {
  return createElement("span", { class: `badge ${tone}` }, text);
}

export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

export function createCommand(command) {
  return createElement("pre", { tabindex: 0 }, command);
}

export function createSection(id, [title, subtitle], children, className = "") {
  const suffix = subtitle ? [" ", createElement("small", {}, subtitle)] : [];
  const heading = createElement("h2", {}, title, ...suffix);
  return createElement("section", { id, class: className }, heading, ...children);
}

export function createItem(key, heading, ...details) {
  const attributes = { class: "item", "data-key": key };
  return createElement("div", attributes, createElement("p", {}, ...heading), ...details);
}

// A link keeps the focus across refreshes while its `key` is unchanged.
export function createLink(href, text, key = href) {
  return createElement("a", { href, "data-key": key }, text);
}

export function createAccountLink(accountId) {
  const shortId = createElement("span", { class: "id", title: accountId }, accountId.slice(0, 8));
  return createLink(`#accounts/${accountId}`, shortId);
}

export function createTurnLink(turnId, text = `Turn ${turnId}`) {
  return createLink(`#turns/${turnId}`, text);
}

export function createVersionLink(version, key) {
  return createLink(`#versions/${version}`, `v${version}`, key);
}

export function formatDiscardedVersions({ version, restored_version }) {
  const [first, last] = [restored_version + 1, version - 1];
  return first === last ? `v${first}` : `v${first} to v${last}`;
}

export function formatWait({ low_s, high_s }) {
  if (high_s === null) return "unknown";
  if (!high_s) return "none";
  const high = formatDuration(1000 * high_s);
  return low_s ? `${formatDuration(1000 * low_s)} to ${high}` : `under ${high}`;
}

export function formatNumber(value) {
  return value.toLocaleString("en-US");
}

export function formatDuration(durationMs) {
  const units = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]];
  const [unit, unitMs] = units.find(([, size]) => durationMs >= 2 * size) ?? ["s", 1000];
  return `${Math.round(Math.max(durationMs, 0) / unitMs)} ${unit}`;
}
