const POLL_INTERVAL_MS = 1000;
const VIEWS = {
  used: ["Used", "Turns train the public model on these, each once. This page sends nothing elsewhere, and changes no file."],
  unlabelled: ["Unlabelled", "These are not used until you label them. The model's suggestions can be wrong."],
  excluded: ["Excluded", "These are never used. A turn that was already submitted cannot be taken back."],
};
const SHORTCUTS = { a: "select-all", x: "exclude", r: "restore", c: "confirm", p: "previous", n: "next" };

const getElement = (id) => document.getElementById(id);
const listCheckboxes = () => [...getElement("items").querySelectorAll("input")];
const listSelected = () => listCheckboxes().filter((box) => box.checked).map((box) => box.item);
const listSelectedKeys = () => listSelected().map((item) => item.key);

let query = { view: "used", album: null, label: null, page: 0 };
let latestPage = null;
let requestCount = 0;
let decisionQueue = Promise.resolve();
let pendingDecisionCount = 0;
let renderedView = null;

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
  const src = `media/${item.key}`;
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
    item.is_trained ? createElement("small", {}, "A turn has used this. An exclusion cannot undo that.") : "",
    item.text && createElement("p", { dir: "auto" }, item.text),
  );
}

function renderFilter(id, title, entries) {
  const options = entries.map(([value, name, count]) => new Option(`${name} (${count})`, value));
  getElement(id).replaceChildren(new Option(title, ""), ...options);
  Object.assign(getElement(id), { value: query[id] ?? "", hidden: !entries.length });
}

function renderControls() {
  const { counts, class_names, status, pending_count, page_count } = latestPage;
  const selected = listSelected();
  for (const button of document.querySelectorAll("[data-view]")) {
    const { view } = button.dataset;
    button.textContent = `${VIEWS[view][0]} ${counts[view].toLocaleString("en")}`;
    button.ariaPressed = view === query.view;
    button.hidden = view === "unlabelled" && !class_names.length;
  }
  getElement("description").textContent = VIEWS[query.view][1];
  getElement("filters").hidden = getElement("exclude").hidden = query.view === "excluded";
  getElement("restore").hidden = query.view !== "excluded";
  getElement("confirm").hidden = query.view !== "unlabelled";
  getElement("remove-label").hidden = query.view !== "used";
  getElement("labelling").hidden = query.view === "excluded" || !class_names.length;
  getElement("exclude-album").hidden = query.album === null;
  const albumCount = latestPage.albums.find(([key]) => key === query.album)?.[2] ?? 0;
  getElement("exclude-album").textContent = `Exclude this album (${albumCount.toLocaleString("en")} in this view)`;
  for (const id of ["exclude", "restore", "confirm", "apply-label", "remove-label"]) getElement(id).disabled = !selected.length;
  getElement("previous").disabled = query.page === 0;
  getElement("next").disabled = query.page + 1 >= page_count;
  getElement("page").textContent = `Page ${query.page + 1} of ${page_count}`;
  const pending = pending_count ? `Photos without a suggestion yet: ${pending_count.toLocaleString("en")}.` : "";
  const text = `${selected.length} selected. ${pendingDecisionCount ? "Saving…" : status} ${pending}`;
  if (getElement("status").textContent !== text) getElement("status").textContent = text;
}

// A poll must not move the cards while the user works with them.
async function loadPage(isPoll = false) {
  const requestNumber = isPoll ? requestCount : ++requestCount;
  const page = await postRequest("items", query);
  if (requestNumber !== requestCount || pendingDecisionCount) return; // The last decision reloads.
  if (!isPoll && !page.items.length && (query.label ?? query.album) !== null) {
    return changeQuery(query.label === null ? { album: null } : { label: null });
  }
  const checkboxes = listCheckboxes();
  const focusIndex = checkboxes.indexOf(document.activeElement);
  const isInUse = listSelected().length || focusIndex >= 0 || document.querySelector(".item:hover");
  const isChanged = JSON.stringify(page.items) !== JSON.stringify(checkboxes.map((box) => box.item));
  if (!isPoll || (isChanged && !isInUse)) {
    query.page = page.page;
    const selectedKeys = new Set(renderedView === query.view ? listSelectedKeys() : []);
    const focusedKey = checkboxes[focusIndex]?.item.key;
    renderedView = query.view;
    getElement("items").replaceChildren(...page.items.map(createCard));
    for (const box of listCheckboxes()) box.checked = selectedKeys.has(box.item.key);
    getElement("class-names").replaceChildren(...page.class_names.map((name) => new Option(name)));
    const focusedBox = listCheckboxes().find((box) => box.item.key === focusedKey);
    (focusedBox ?? listCheckboxes()[Math.min(focusIndex, page.items.length - 1)])?.focus();
  }
  if (!isPoll || !document.activeElement.matches("select")) {
    renderFilter("album", "All albums", page.albums);
    renderFilter("label", query.view === "unlabelled" ? "All suggestions" : "All classes", page.labels);
  }
  latestPage = page;
  renderControls();
}

function changeQuery(changes) {
  query = { ...query, page: 0, ...changes };
  getElement("items").replaceChildren(); // If the request fails, no card stays under another title.
  scrollTo(0, 0);
  return loadPage();
}

// The cards change at once, so that the next key applies to what the user sees.
function releaseSelectedCards(keys, staysInView) {
  const checkboxes = listCheckboxes();
  const decided = checkboxes.filter((box) => keys.includes(box.item.key));
  const index = checkboxes.indexOf(checkboxes.includes(document.activeElement) ? document.activeElement : decided.at(-1));
  for (const box of decided) {
    box.checked = false;
    if (!staysInView) box.closest(".item").remove();
  }
  if (index < 0) return;
  (checkboxes.slice(index).find((box) => box.isConnected) ?? listCheckboxes().at(-1))?.focus();
}

// Decisions are sent in order. The message of a failed one stays until the page is reloaded.
function sendDecision(decision, keys = [], staysInView = false) {
  const names = listSelected().filter((item) => keys.includes(item.key)).map((item) => item.name);
  releaseSelectedCards(keys, staysInView);
  pendingDecisionCount++;
  requestCount++;
  getElement("error").textContent = "";
  renderControls();
  decisionQueue = decisionQueue
    .then(() => postRequest("decisions", decision))
    .catch((error) => {
      const subject = names.length > 3 ? `${names[0]} and ${names.length - 1} more` : names.join(", ") || "the album";
      getElement("refusals").append(createElement("li", {}, `Not saved for ${subject}: ${error.message}`));
    });
  return decisionQueue.then(() => --pendingDecisionCount || loadPage());
}

function sendKeys(field) {
  const keys = listSelectedKeys();
  return sendDecision({ [field]: keys }, keys);
}

function sendLabels(getLabel, isConfirmation = false) {
  const labels = Object.fromEntries(listSelected().map((item) => [item.key, getLabel(item)]).filter(([, label]) => label));
  const keys = Object.keys(labels);
  const missingCount = listSelected().length - keys.length;
  const result = sendDecision({ labels, is_confirmation: isConfirmation }, keys, query.view === "used");
  if (missingCount) getElement("error").textContent = `Selected photos without a suggestion, which stay unlabelled: ${missingCount}.`;
  return result;
}

function removeLabels() {
  const keys = listSelectedKeys();
  return sendDecision({ labels: Object.fromEntries(keys.map((key) => [key, ""])) }, keys);
}

async function submitLabel(event) {
  event.preventDefault();
  const text = getElement("class-name").value.trim().toLowerCase();
  const matches = latestPage.class_names.filter((name) => name.toLowerCase().startsWith(text));
  const name = matches.length === 1 ? matches[0] : matches.find((item) => item.toLowerCase() === text);
  if (!name) throw new Error(`${matches.length} classes start with "${text}". Choose one from the list.`);
  await sendLabels(() => name);
}

function toggleAll() {
  const isComplete = listCheckboxes().every((box) => box.checked);
  for (const box of listCheckboxes()) box.checked = !isComplete;
  renderControls();
}

function handleKey(event) {
  if (event.ctrlKey || event.metaKey || event.altKey || event.target.matches("select, audio, #class-name")) return;
  const columnCount = getComputedStyle(getElement("items")).gridTemplateColumns.split(" ").length;
  const offset = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const key = event.key.toLowerCase();
  if (offset) {
    const index = listCheckboxes().indexOf(document.activeElement);
    listCheckboxes()[index < 0 ? 0 : index + offset]?.focus();
  } else if (key === "l") {
    getElement("class-name").focus();
    getElement("class-name").select();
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
  "exclude-album": () => sendDecision({ excluded_album: query.album }),
  restore: () => sendKeys("restored_keys"),
  confirm: () => sendLabels((item) => item.label, true),
  "remove-label": removeLabels,
  previous: () => changeQuery({ page: query.page - 1 }),
  next: () => changeQuery({ page: query.page + 1 }),
};
for (const [id, action] of Object.entries(ACTIONS)) getElement(id).onclick = action;
for (const button of document.querySelectorAll("[data-view]")) {
  button.onclick = () => changeQuery({ view: button.dataset.view, album: null, label: null });
}
for (const id of ["album", "label"]) {
  getElement(id).onchange = (event) => changeQuery({ [id]: event.target.value || null });
}
getElement("items").onchange = renderControls;
getElement("labelling").onsubmit = submitLabel;
addEventListener("keydown", handleKey);
addEventListener("beforeunload", (event) => {
  if (pendingDecisionCount) event.preventDefault();
});
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  getElement("error").textContent = event.reason.message;
});

loadPage().then(() => {
  setInterval(() => loadPage(true), POLL_INTERVAL_MS);
  if (!latestPage.counts.used && latestPage.counts.unlabelled) return changeQuery({ view: "unlabelled" });
});
