// Only an action of the user adds, removes or reorders cards. A response never does, unless the
// user has asked for another list (journal/review.md).

const POLL_INTERVAL_MS = 1000;
const VIEWS = {
  used: ["Used", "Turns train the public model on these, each once. This page sends nothing elsewhere, and changes no file."],
  unlabelled: ["Unlabelled", "These are not used until you label them. The model's suggestions can be wrong."],
  excluded: ["Excluded", "These are never used. A turn that was already submitted cannot be taken back."],
};
const TRAINED_NOTE = "A turn has used this. An exclusion cannot undo that.";
const SHORTCUTS = { a: "select-all", x: "exclude", r: "restore", c: "confirm", u: "refresh", p: "previous", n: "next" };

const getElement = (id) => document.getElementById(id);
const listCheckboxes = () => [...getElement("items").querySelectorAll("input")];
const listSelected = () => listCheckboxes().filter((box) => box.checked);
const formatCount = (count) => count.toLocaleString("en");

let query = { view: "used", album: null, label: null, offset: 0 };
let latestPage = null;
let loadedCount = null; // The cards that `query` gave, including removed ones. Null while loading.
let requestCount = 0;
let decisionQueue = Promise.resolve();
let pendingDecisionCount = 0;
let lastFocusedBox = null;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

async function postRequest(path, body) {
  const response = await fetch(path, { method: "POST", body: JSON.stringify(body) }).catch(() => {
    throw new Error("`mirelay review` has stopped, so nothing more is saved. Start it again.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function createCard(item) {
  const src = `media/${item.key}?${item.file_version}`; // A replaced file must not show the cached image.
  const media = {
    "image/jpeg": () => createElement("img", { loading: "lazy", alt: "", src }),
    "audio/wav": () => createElement("audio", { controls: true, preload: "none", src }),
  }[item.media_type];
  return createElement(
    "label",
    { className: "item" },
    media?.() ?? "",
    createElement("input", { type: "checkbox", item }),
    createElement("strong", {}, item.label && query.view === "unlabelled" ? `${item.label}?` : item.label),
    createElement("small", {}, item.name),
    createElement("small", { className: "trained" }, item.is_trained ? TRAINED_NOTE : ""),
    item.text && createElement("p", { dir: "auto" }, item.text),
  );
}

function renderFilter(id, title, entries) {
  const options = entries.map(([value, name, count]) => new Option(`${name} (${count})`, value));
  getElement(id).replaceChildren(new Option(title, ""), ...options);
  Object.assign(getElement(id), { value: query[id] ?? "", hidden: !entries.length });
}

function renderControls() {
  if (!latestPage) return;
  const { counts, class_names, status, pending_count, album_size, item_count } = latestPage;
  const [boxes, selected] = [listCheckboxes(), listSelected()];
  for (const button of document.querySelectorAll("[data-view]")) {
    const { view } = button.dataset;
    button.textContent = `${VIEWS[view][0]} ${formatCount(counts[view])}`;
    button.ariaPressed = view === query.view;
    button.hidden = view === "unlabelled" && !class_names.length;
  }
  getElement("description").textContent = VIEWS[query.view][1];
  getElement("filters").hidden = getElement("exclude").hidden = query.view === "excluded";
  getElement("restore").hidden = query.view !== "excluded";
  getElement("confirm").hidden = query.view !== "unlabelled";
  getElement("remove-label").hidden = query.view !== "used";
  getElement("labelling").hidden = query.view === "excluded" || !class_names.length;
  getElement("exclude-album").hidden = loadedCount === null || !latestPage.albums.some(([key]) => key === query.album);
  getElement("exclude-album").textContent = `Exclude this album (${formatCount(album_size)} in all views)`;
  getElement("previous").disabled = loadedCount === null || query.offset === 0;
  getElement("next").disabled = loadedCount === null || query.offset + boxes.length >= item_count;
  const range = `${formatCount(query.offset + 1)} to ${formatCount(query.offset + boxes.length)}`;
  getElement("page").textContent = `${boxes.length ? range : 0} of ${formatCount(item_count)}`;
  const isOutdated = !pendingDecisionCount && isListOutdated(boxes);
  getElement("refresh").classList.toggle("suggested", isOutdated);
  const text = [
    `${selected.length} selected.`,
    pendingDecisionCount ? "Saving…" : status,
    isOutdated ? "The list has changed. Update it to see that." : "",
    pending_count ? `Photos without a suggestion yet: ${formatCount(pending_count)}.` : "",
  ].join(" ");
  if (getElement("status").textContent !== text) getElement("status").textContent = text;
}

// Cards that merely follow the remaining ones are on the next page.
function isListOutdated(boxes) {
  const isDifferent = ({ item }, index) =>
    ["key", "label", "file_version"].some((field) => item[field] !== latestPage.items[index]?.[field]);
  const hasNewItems = latestPage.items.length > (boxes.length && loadedCount);
  return loadedCount !== null && (hasNewItems || boxes.some(isDifferent));
}

// Return null if a later query or decision has made the response obsolete.
async function fetchPage() {
  const requestNumber = requestCount;
  await decisionQueue;
  const page = await postRequest("items", query);
  if (requestNumber !== requestCount) return null;
  latestPage = page;
  if (loadedCount === null || !document.activeElement.matches("select")) {
    renderFilter("album", "All albums", page.albums);
    renderFilter("label", query.view === "unlabelled" ? "All suggestions" : "All classes", page.labels);
  }
  return page;
}

async function changeQuery(changes) {
  query = { ...query, offset: 0, ...changes };
  loadedCount = null;
  requestCount++;
  getElement("items").replaceChildren(); // Keys that are typed ahead find no card.
  scrollTo(0, 0);
  const page = await fetchPage();
  if (!page) return;
  if (!page.items.length && (query.label ?? query.album) !== null) {
    return changeQuery(query.label === null ? { album: null } : { label: null });
  }
  query.offset = page.offset;
  loadedCount = page.items.length;
  getElement("items").replaceChildren(...page.items.map(createCard));
  getElement("class-names").replaceChildren(...page.class_names.map((name) => new Option(name)));
  renderControls();
}

async function updateStatus() {
  if (loadedCount === null || pendingDecisionCount) return;
  const page = await fetchPage();
  if (!page) return;
  const trainedKeys = new Set(page.items.filter((item) => item.is_trained).map((item) => item.key));
  for (const box of listCheckboxes().filter(({ item }) => trainedKeys.has(item.key))) {
    box.parentElement.querySelector(".trained").textContent = TRAINED_NOTE;
  }
  renderControls();
}

function getSelection() {
  const boxes = listSelected();
  if (!boxes.length) throw new Error("Nothing is selected, so nothing was changed. Space selects a card.");
  return boxes;
}

// The cards change at once, so that the next key applies to what the user sees.
function releaseCards(decidedBoxes, staysInView) {
  const boxes = listCheckboxes();
  const index = boxes.indexOf(lastFocusedBox?.isConnected ? lastFocusedBox : decidedBoxes.at(-1));
  for (const box of decidedBoxes) {
    box.checked = false;
    if (!staysInView) box.parentElement.remove();
  }
  document.activeElement.blur();
  boxes.slice(index).find((box) => box.isConnected)?.focus();
}

// Decisions are sent in order. The message of a failed one stays until the page is reloaded.
async function sendDecision(decision, subject, onRefusal = () => {}) {
  pendingDecisionCount++;
  requestCount++;
  getElement("error").textContent = "";
  renderControls();
  decisionQueue = decisionQueue
    .then(() => postRequest("decisions", decision))
    .catch((error) => {
      getElement("refusals").append(createElement("li", {}, `Not saved for ${subject}: ${error.message}`));
      onRefusal();
    })
    .then(() => pendingDecisionCount--);
  await decisionQueue;
  await updateStatus();
}

function decideCards(boxes, decision, staysInView = false) {
  const items = boxes.map((box) => box.item);
  const shownItems = items.map(({ key, file_version, label }) => [key, { file_version, label: query.view === "used" ? label : "" }]);
  if (query.view !== "excluded") decision.shown_items = Object.fromEntries(shownItems);
  const subject = items.length > 3 ? `${items[0].name} and ${items.length - 1} more` : items.map((item) => item.name).join(", ");
  releaseCards(boxes, staysInView);
  if (staysInView) for (const box of boxes) showLabel(box, decision.labels[box.item.key], false);
  return sendDecision(decision, subject, () => boxes.forEach((box, index) => showLabel(box, items[index].label, true)));
}

function showLabel(box, label, isRefused) {
  box.item = { ...box.item, label };
  box.parentElement.querySelector("strong").textContent = isRefused ? "Not saved" : label;
  box.parentElement.classList.toggle("refused", isRefused);
}

function sendKeys(field) {
  const boxes = getSelection();
  return decideCards(boxes, { [field]: boxes.map((box) => box.item.key) });
}

function sendLabels(boxes, getLabel, staysInView = false) {
  const labels = Object.fromEntries(boxes.map(({ item }) => [item.key, getLabel(item)]));
  return decideCards(boxes, { labels }, staysInView);
}

function confirmSuggestions() {
  const selected = getSelection();
  const boxes = selected.filter((box) => box.item.label);
  const missingCount = selected.length - boxes.length;
  for (const box of selected) box.checked = false; // The next decision must not include them.
  const result = boxes.length ? sendLabels(boxes, (item) => item.label) : renderControls();
  if (missingCount) getElement("error").textContent = `Selected photos without a suggestion, which stay unlabelled: ${missingCount}.`;
  return result;
}

async function submitLabel(event) {
  event.preventDefault();
  const text = getElement("class-name").value.trim().toLowerCase();
  const matches = latestPage.class_names.filter((name) => name.toLowerCase().startsWith(text));
  const name = matches.length === 1 ? matches[0] : matches.find((item) => item.toLowerCase() === text);
  if (!listSelected().length) leaveClassInput();
  const boxes = getSelection();
  if (!name) throw new Error(`${matches.length} classes start with "${text}". Choose one from the list.`);
  // With a class filter, a photo of another class belongs to another list.
  await sendLabels(boxes, () => name, query.view === "used" && (query.label ?? name) === name);
}

function excludeAlbum() {
  const { album_size: size, albums } = latestPage;
  const name = albums.find(([key]) => key === query.album)[1];
  if (!confirm(`Exclude all ${formatCount(size)} items of ${name}, labelled or not, and any that are added to it later?`)) return;
  const decision = { excluded_album: query.album, shown_album_size: size };
  return Promise.all([sendDecision(decision, name), changeQuery({ album: null, label: null })]);
}

function toggleAll() {
  const isComplete = listCheckboxes().every((box) => box.checked);
  for (const box of listCheckboxes()) box.checked = !isComplete;
  renderControls();
}

function enterClassInput() {
  if (!listSelected().length && listCheckboxes().includes(document.activeElement)) document.activeElement.click();
  getElement("class-name").focus();
  getElement("class-name").select();
}

function leaveClassInput() {
  getElement("class-name").blur();
  lastFocusedBox?.focus();
}

function handleKey(event) {
  if (event.key === "Escape" && event.target.matches("#class-name")) return leaveClassInput();
  if (event.ctrlKey || event.metaKey || event.altKey || event.target.matches("select, audio, #class-name")) return;
  const columnCount = getComputedStyle(getElement("items")).gridTemplateColumns.split(" ").length;
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const key = event.key.toLowerCase();
  if (offset) {
    const index = listCheckboxes().indexOf(document.activeElement);
    listCheckboxes()[index < 0 ? 0 : index + offset]?.focus();
  } else if (key === "l" && !getElement("labelling").hidden) {
    enterClassInput();
  } else if (SHORTCUTS[key] && !getElement(SHORTCUTS[key]).hidden) {
    getElement(SHORTCUTS[key]).click();
  } else {
    return;
  }
  event.preventDefault();
}

const ACTIONS = {
  "select-all": toggleAll,
  exclude: () => sendKeys("excluded_keys"),
  "exclude-album": excludeAlbum,
  restore: () => sendKeys("restored_keys"),
  confirm: confirmSuggestions,
  "remove-label": () => sendLabels(getSelection(), () => ""),
  refresh: () => changeQuery({ offset: query.offset }),
  previous: () => changeQuery({ offset: Math.max(query.offset - latestPage.page_size, 0) }),
  // The decided cards have left the list, so the next page starts after the remaining ones.
  next: () => changeQuery({ offset: query.offset + listCheckboxes().length }),
};
for (const [id, action] of Object.entries(ACTIONS)) getElement(id).onclick = async () => action();
for (const button of document.querySelectorAll("[data-view]")) {
  button.onclick = () => changeQuery({ view: button.dataset.view, album: null, label: null });
}
for (const id of ["album", "label"]) {
  getElement(id).onchange = (event) => changeQuery({ [id]: event.target.value || null });
}
getElement("items").onchange = renderControls;
getElement("items").addEventListener("focusin", (event) => {
  lastFocusedBox = event.target.closest(".item").querySelector("input");
});
getElement("labelling").onsubmit = submitLabel;
addEventListener("keydown", handleKey);
addEventListener("beforeunload", (event) => {
  if (pendingDecisionCount) event.preventDefault();
});
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  getElement("error").textContent = event.reason.message;
});

postRequest("items", query).then(({ counts }) => {
  setInterval(updateStatus, POLL_INTERVAL_MS);
  return changeQuery({ view: !counts.used && counts.unlabelled ? "unlabelled" : "used" });
});
