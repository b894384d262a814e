// Polls the replica that served the page. URLs are relative, so a proxy may add a path prefix.

import { createMessagePage } from "./details.js";
import { createElement, formatDuration, formatNumber } from "./elements.js";
import { createReplicaSection } from "./panels.js";
import { patchChildren } from "./patch.js";
import { findRoute, isSearch } from "./routes.js";

const POLL_INTERVAL_MS = 1000;
const TIMEOUT_MS = 5000;
const MAX_CURRENT_LAG = 3; // Entries. A follower learns of a commit one message after the leader.
const LEADER_CHANGE_TIMEOUT_MS = 12_000;
// By the scope of the stall.
const STALL_BADGES = {
  unknown: ["Waiting for the leader", "warning"],
  ledger: ["This view may be outdated", "bad"],
  assignment: ["Stalled", "warning"],
  contributors: ["Waiting for contributors", ""],
};
const STOP_CODES = ["no_majority", "not_committing"];
const STOP_TEXT = "The network has stopped, unless only this replica is cut off. No deposit is lost during an outage.";
const SEARCH_HELP =
  "Enter at least 8 hexadecimal digits of an account id, a turn such as 12, or a version such as v7.";

const getElement = (id) => document.getElementById(id);
const main = document.querySelector("main");
let checkpoint = null;
let updatedMs = performance.now();
let conclusiveMs = -Infinity;
let shownOverview = null;
let createPage = createPendingPage; // Maps an overview to the children of `main`.
let pageRequestCount = 0;

async function fetchJson(path) {
  // This header keeps the page from moving backward, or on to a restored ledger without notice.
  const headers = checkpoint ? { "Mirelay-Checkpoint": `${checkpoint.index}:${checkpoint.hash}` } : {};
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const response = await fetch(path, { headers, signal, cache: "no-store" });
  const body = await response.json(); // Throws for the error page of a proxy.
  if (!response.ok) throw Object.assign(new Error(body.message), { refusal: body });
  const index = Number(response.headers.get("Mirelay-Index"));
  const hash = response.headers.get("Mirelay-Hash");
  if (hash && index > (checkpoint?.index ?? 0)) checkpoint = { index, hash };
  return body;
}

function createPendingPage({ replicas }) {
  return createMessagePage(replicas.length ? "Loading" : "This page is unavailable until this replica answers.");
}

function showFreshness(text, tone) {
  const badge = getElement("freshness");
  if (badge.textContent !== text) badge.textContent = text;
  badge.className = `badge ${tone}`;
  main.classList.toggle("stale", tone === "bad");
}

// The leader and its followers notice this only after their timeouts.
function lacksMajority({ replicas }) {
  return 2 * replicas.filter(Boolean).length <= replicas.length;
}

function describeFreshness(overview) {
  const { stall, lag_entry_count } = overview;
  if (lacksMajority(overview)) return STALL_BADGES.ledger;
  if (stall?.code === "closed") return ["Closed", ""];
  if (stall) return STALL_BADGES[stall.scope];
  if (lag_entry_count <= MAX_CURRENT_LAG) return ["Live", "good"];
  return [`This view lags by ${formatNumber(lag_entry_count)} entries`, "warning"];
}

function describeOutage({ stall, replicas, replica_ids }) {
  if (STOP_CODES.includes(stall?.code)) return STOP_TEXT;
  const ids = [...replicas.keys()].filter((index) => !replicas[index]).map((index) => replica_ids?.[index] ?? index);
  if (!ids.length) return "";
  const subject = ids.length > 1 ? `Replicas ${ids.join(", ")} are` : `Replica ${ids[0]} is`;
  return `${subject} unreachable. The network needs ${Math.floor(replicas.length / 2) + 1} of its ${replicas.length}.`;
}

function showNotice(id, lines) {
  patchChildren(getElement(id), lines.map((line) => createElement("p", {}, line)));
  getElement(id).hidden = !lines.length;
}

function showNotices(overview) {
  const stalls = overview.stall ? [overview.stall, ...overview.other_stalls] : [];
  showNotice("outage", [describeOutage(overview)].filter(Boolean));
  showNotice("notice", stalls.map(({ cause, code }) => `${cause} [${code}]`));
}

// During an ordinary election, the page keeps the last conclusive state.
function receiveOverview(overview) {
  if (overview.stall?.scope !== "unknown") conclusiveMs = performance.now();
  else if (!lacksMajority(overview) && performance.now() - conclusiveMs < LEADER_CHANGE_TIMEOUT_MS) return;
  showFreshness(...describeFreshness(overview));
  storeOverview(overview);
}

function describeFailure(refusal) {
  if (!refusal) return { code: "replica_unreachable", cause: "This replica does not answer." };
  const { code, message } = refusal;
  if (code !== "history_diverged") return { code, cause: message };
  return { code, cause: "The ledger was restored from a backup. Reload the page to see it." };
}

function showFailure(error) {
  showFreshness(`Not updated for ${formatDuration(performance.now() - updatedMs)}`, "bad");
  if (!shownOverview) return;
  storeOverview({
    ...shownOverview,
    replicas: [],
    scheduler: null,
    stall: { ...describeFailure(error.refusal), scope: "ledger" },
    other_stalls: [],
    wait: { high_s: null },
  });
}

function storeOverview(overview) {
  // A recovering replica sends no ledger, and the previous one must lose its countdowns.
  shownOverview = { ...overview, ledger: overview.ledger ?? shownOverview?.ledger };
}

function renderPage() {
  if (!shownOverview) return;
  const { ledger } = shownOverview;
  showNotices(shownOverview);
  const section = document.activeElement.closest("section");
  patchChildren(main, ledger ? createPage(shownOverview) : [createReplicaSection(shownOverview)]);
  if (section && document.activeElement === document.body) {
    // The focused element has left the page. The next Tab then continues in its section.
    const target = section.isConnected ? section.querySelector("h2") ?? section : main;
    target.tabIndex = -1;
    target.focus({ preventScroll: true });
  }
  if (!ledger) return;
  document.title = `${ledger.status.name} · Mirelay`;
  patchChildren(getElement("name"), [new Text(ledger.status.name)]);
}

// Throws only if the failure is temporary, so that the caller can keep the previous content.
async function fetchPage() {
  const { hash } = location;
  const route = findRoute(hash.slice(1));
  if (!route) return () => createMessagePage(SEARCH_HELP);
  try {
    const body = await fetchJson(`v1/pages/${route.path}`);
    if (isSearch(route) && body.length === 1 && hash === location.hash) {
      history.replaceState(null, "", `#accounts/${body[0]}`);
      return await fetchPage();
    }
    return (overview) => route.createPage(body, overview);
  } catch (error) {
    if (!["not_found", "unknown_account", "malformed_request"].includes(error.refusal?.code)) throw error;
    return () => createMessagePage(error.message);
  }
}

async function updatePage() {
  try {
    const overview = await fetchJson("v1/overview");
    const requestNumber = ++pageRequestCount;
    const page = overview.ledger && (await fetchPage());
    if (overview.ledger && requestNumber === pageRequestCount) createPage = page;
    receiveOverview(overview);
    updatedMs = performance.now();
  } catch (error) {
    showFailure(error);
    console.warn(error);
  }
  renderPage();
}

async function showNewRoute() {
  pageRequestCount += 1;
  createPage = createPendingPage;
  renderPage();
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  await updatePage();
}

getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const query = getElement("query").value.trim();
  location.hash = query && (findRoute(query)?.path ?? "help");
});
// `user-select: all` selects a command on a click, but not on keyboard focus.
main.addEventListener("focusin", ({ target }) => {
  if (target.matches("pre")) getSelection().selectAllChildren(target);
});
window.addEventListener("hashchange", showNewRoute);
await updatePage();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  if (!document.hidden) await updatePage();
}
