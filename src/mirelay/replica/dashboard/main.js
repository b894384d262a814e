// Polls the replica that served the page. URLs are relative, so a proxy may add a path prefix.

import { createLossChart } from "./chart.js";
import { createNote, formatDuration, formatNumber, updateChildren } from "./elements.js";
import * as panels from "./panels.js";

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
const LEDGER_PANELS = {
  figures: panels.createFigures,
  chain: panels.createChain,
  holders: panels.createHolders,
  queue: panels.createQueue,
  windows: panels.createWindows,
  rejections: panels.createRejections,
  books: panels.createBooks,
};

const getElement = (id) => document.getElementById(id);
let checkpoint = null;
let updatedMs = performance.now();
let conclusiveMs = -Infinity;
let shownOverview = null;

async function fetchJson(path) {
  // This header keeps the page from moving backward, or on to a restored ledger without notice.
  const headers = checkpoint ? { "Mirelay-Checkpoint": `${checkpoint.index}:${checkpoint.hash}` } : {};
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const response = await fetch(path, { headers, signal, cache: "no-store" });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.message), { refusal: body });
  const index = Number(response.headers.get("Mirelay-Index"));
  const hash = response.headers.get("Mirelay-Hash");
  if (hash && index > (checkpoint?.index ?? 0)) checkpoint = { index, hash };
  return body;
}

function showFreshness(text, tone) {
  const badge = getElement("freshness");
  if (badge.textContent !== text) badge.textContent = text;
  badge.className = `badge ${tone}`;
  document.querySelector("main").classList.toggle("stale", tone === "bad");
}

function describeFreshness({ stall, lag_entry_count }) {
  if (stall) return STALL_BADGES[stall.scope];
  if (lag_entry_count <= MAX_CURRENT_LAG) return ["Live", "good"];
  return [`This view lags by ${formatNumber(lag_entry_count)} entries`, "warning"];
}

function showNotice(stall) {
  const notice = getElement("notice");
  const text = stall ? `${stall.cause} [${stall.code}]` : "";
  if (notice.textContent !== text) notice.textContent = text;
  notice.hidden = !stall;
}

// During an ordinary election, the page keeps the last conclusive state.
function receiveOverview(overview) {
  if (overview.stall?.scope !== "unknown") conclusiveMs = performance.now();
  else if (performance.now() - conclusiveMs < LEADER_CHANGE_TIMEOUT_MS) return;
  showFreshness(...describeFreshness(overview));
  showOverview(overview);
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
  showOverview({
    ...shownOverview,
    replicas: [],
    scheduler: null,
    stall: { ...describeFailure(error.refusal), scope: "ledger" },
    wait: { high_s: null },
  });
}

function showOverview(overview) {
  // A recovering replica sends no ledger, and the previous one must lose its countdowns.
  const ledger = overview.ledger ?? shownOverview?.ledger;
  shownOverview = { ...overview, ledger };
  showNotice(overview.stall);
  updateChildren("replicas", panels.createReplicas(overview));
  if (!ledger) return;
  document.title = `${ledger.status.name} · Mirelay`;
  getElement("name").textContent = ledger.status.name;
  for (const [id, createPanel] of Object.entries(LEDGER_PANELS)) {
    updateChildren(id, createPanel(ledger, overview));
  }
  updateChildren("loss", [createLossChart(ledger.evaluations, getElement("loss").clientWidth)]);
}

async function createStatementPanel(accountId) {
  if (!accountId) return [];
  if (!/^[0-9a-f]{64}$/.test(accountId)) return [createNote("An account id has 64 hexadecimal digits.")];
  try {
    return panels.createStatement(await fetchJson(`v1/accounts/${accountId}/statement`));
  } catch (error) {
    return [createNote(error.message)];
  }
}

async function updateStatement() {
  const hash = location.hash;
  const children = await createStatementPanel(hash.slice(1));
  if (hash === location.hash) updateChildren("statement", children);
}

async function selectAccount() {
  getElement("account-id").value = location.hash.slice(1);
  await updateStatement();
  if (location.hash) getElement("account").scrollIntoView();
}

async function updatePage() {
  try {
    receiveOverview(await fetchJson("v1/overview"));
    updatedMs = performance.now();
    await updateStatement();
  } catch (error) {
    showFailure(error);
    console.warn(error);
  }
}

getElement("account-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = getElement("account-id").value.trim().toLowerCase();
});
window.addEventListener("hashchange", selectAccount);
await updatePage();
await selectAccount();
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  if (!document.hidden) await updatePage();
}
