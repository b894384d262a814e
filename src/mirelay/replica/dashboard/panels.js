// Each function maps a response to the children of one panel.

import { describeCause } from "./causes.js";
import {
  createAccountLink,
  createBadge,
  createElement,
  createItem,
  createNote,
  createSection,
  createTable,
  createTurnLink,
  createVersionLink,
  formatDuration,
  formatNumber,
  formatWait,
} from "./elements.js";

const TONES = {
  training: "active",
  ready: "active",
  preparing: "active",
  submitting: "active",
  submitted: "active",
  accepted: "good",
  paid: "good",
  refused: "warning",
  abandoned: "warning",
  deferred: "warning",
  rejected: "bad",
  overturned: "bad",
};
const SLOT_STATUSES = { prepare: "preparing", submit: "submitting" };
const BOOK_LABELS = {
  balances: "Account balances",
  locked: "Locked deposits and bonds",
  reward_pool: "Reward pool",
  reserved_rewards: "Reserved rewards",
  forfeited_pool: "Forfeited",
  withdrawn: "Withdrawn",
};

export function getLedgerTime({ ledger, scheduler }) {
  return Math.max(ledger.status.time_ms, scheduler?.time_ms ?? 0);
}

export function isViewCurrent(stall) {
  return !["unknown", "ledger"].includes(stall?.scope);
}

// Only a member whose device is online has a report.
function findProgressReport(turn, { scheduler, stall }) {
  if (!isViewCurrent(stall)) return undefined;
  return scheduler?.turn_progress.find((item) => item.turn_id === turn.turn_id);
}

function getStatus(turn, overview) {
  const status = turn.settlement?.outcome ?? turn.state;
  if (turn.refusal && ["abandoned", "deferred"].includes(status)) return "refused";
  if (status === "paid" && !turn.settlement.reward) return "no reward";
  if (status !== "training") return status;
  const report = findProgressReport(turn, overview);
  if (!report) return "assigned";
  return SLOT_STATUSES[report.slot] ?? (report.progress === 1 ? "ready" : "training");
}

// Until the submission, the parent is the head at the assignment, and the member may have rebased.
function formatParent(turn, prefix) {
  return `${turn.submission ? "on" : "since"} ${prefix}${turn.parent_version}`;
}

export function createStatusBadge(turn, overview) {
  const status = getStatus(turn, overview);
  return createBadge(status, TONES[status] ?? "");
}

function createTurnHeading(turn, overview) {
  const author = createAccountLink(turn.account_id);
  return [createStatusBadge(turn, overview), " ", createTurnLink(turn.turn_id), " by ", author];
}

// The page adds the terms itself, so that a difference from the stated total would show.
export function createSum(terms, totalLabel, total) {
  const difference = terms.reduce((sum, [, amount]) => sum + amount, 0) - total;
  const verdict = difference
    ? createBadge(`off by ${formatNumber(difference)}`, "bad")
    : createBadge("adds up", "good");
  const rows = [...terms, [createElement("span", {}, `${totalLabel} `, verdict), total]];
  return createTable([], rows.map(([label, amount]) => [label, formatNumber(amount + 0)]), "sums");
}

export function createFigures({ status }) {
  const point = status.evaluation;
  const suffix = point ? ` at v${point.version}` : "";
  const accuracy = point?.accuracy_percent;
  const errorRate = point?.word_error_percent;
  const figures = {
    Version: formatNumber(status.version),
    ...(accuracy == null ? {} : { [`Held-out accuracy${suffix}`]: `${accuracy}%` }),
    ...(errorRate == null ? {} : { [`Word error rate${suffix}`]: `${errorRate}%` }),
    [`Held-out loss${suffix}`]: point?.loss_micros == null ? "–" : String(point.loss_micros / 1e6),
    "In the queue": formatNumber(status.ticket_count),
    Accounts: formatNumber(status.account_count),
  };
  return Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
}

export function createVersionLabel(version, isUndone) {
  const attributes = { class: isUndone ? "undone" : "", "data-key": version };
  return createElement("span", attributes, createVersionLink(version), isUndone ? " undone" : "");
}

export function createChain(ledger, overview) {
  if (!ledger.recent_turns.length) return [createNote("No turn yet.")];
  const items = ledger.recent_turns.map((turn) => {
    const status = getStatus(turn, overview);
    const isUndone = ledger.undone_turn_ids.includes(turn.turn_id);
    const tone = isUndone && status !== "overturned" ? "" : (TONES[status] ?? "");
    const label = turn.version ? createVersionLabel(turn.version, isUndone) : formatParent(turn, "v");
    return createElement(
      "li",
      { class: tone, "data-key": turn.turn_id, title: describeCause(turn) },
      createElement("strong", {}, label),
      createElement("span", {}, status),
      createTurnLink(turn.turn_id),
      createAccountLink(turn.account_id),
    );
  });
  return [createElement("ol", { class: "chain" }, ...items)];
}

// A progress element without a value would animate, although nothing is known to advance.
function createProgress(turn, overview) {
  const report = findProgressReport(turn, overview);
  if (turn.state !== "submitted" && !report) return createNote("No current progress report.");
  const value = turn.state === "submitted" ? 1 : report.progress;
  return createElement("progress", { "aria-label": `Progress of turn ${turn.turn_id}`, value });
}

export function createMembers({ status }, overview) {
  const turns = status.open_turns.filter((turn) => ["training", "submitted"].includes(turn.state));
  if (!turns.length) return [createNote("Nobody is training.")];
  return turns.map((turn) =>
    createItem(
      turn.turn_id,
      [...createTurnHeading(turn, overview), ` ${formatParent(turn, "version ")}`],
      createProgress(turn, overview),
    ),
  );
}

export function createQueue({ status }, { scheduler, wait }) {
  const rows = [["Tickets", formatNumber(status.ticket_count)]];
  if (scheduler) {
    rows.push(
      ["Online", formatNumber(scheduler.online_ticket_count)],
      ["Ready to start", formatNumber(scheduler.ready_count)],
    );
  }
  const table = createTable([], [...rows, ["Wait for a new ticket", formatWait(wait)]]);
  return wait.unknown_reason ? [table, createNote(`The wait is unknown: ${wait.unknown_reason}.`)] : [table];
}

function formatCountdown(remainingMs, stall) {
  if (remainingMs <= 0) return "ended";
  return isViewCurrent(stall) ? formatDuration(remainingMs) : "unknown";
}

export function createWindows(ledger, { scheduler, stall }) {
  const { status } = ledger;
  const turns = status.open_turns.filter((turn) => turn.version !== null).reverse();
  if (!turns.length) return [createNote("Every accepted turn is settled.")];
  const timeMs = getLedgerTime({ ledger, scheduler });
  const rows = turns.map((turn) => [
    createVersionLabel(turn.version, ledger.undone_turn_ids.includes(turn.turn_id)),
    createAccountLink(turn.account_id),
    turn.audit ? formatNumber(turn.audit.reward) : "in audit",
    turn.open_challenge_count
      ? createBadge("challenged", "warning")
      : formatCountdown(turn.window_end_ms - timeMs, stall),
  ]);
  const table = createTable(["Version", "Account", "Reward", "Closes in"], rows);
  const omittedCount = ledger.omitted_turn_count;
  return omittedCount ? [table, createNote(`Older ones: ${formatNumber(omittedCount)}.`)] : [table];
}

export function createDeferrals({ status }, overview) {
  const turns = status.open_turns.filter((turn) => turn.deferral).reverse();
  if (!turns.length) return [createNote("No deposit is delayed.")];
  const rows = turns.map((turn) => [
    createTurnLink(turn.turn_id, `${turn.turn_id}`),
    createAccountLink(turn.account_id),
    formatCountdown(turn.deferral.release_ms - getLedgerTime(overview), overview.stall),
  ]);
  const note = createNote("After several unsuccessful turns in a row, the whole deposit returns later.");
  return [createTable(["Turn", "Account", "Returns in"], rows), note];
}

function createFailureList(turns, overview, describeCost) {
  return turns.map((turn) =>
    createItem(turn.turn_id, [...createTurnHeading(turn, overview), describeCost(turn)], createNote(describeCause(turn))),
  );
}

export function createRejections({ rejected_turns }, overview) {
  if (!rejected_turns.length) return [createNote("No recent turn was rejected or overturned.")];
  return createFailureList(rejected_turns, overview, (turn) => ` lost ${formatNumber(turn.settlement.forfeited)}`);
}

export function createRefusals({ refused_turns }, overview) {
  if (!refused_turns.length) return [createNote("No recent turn was refused.")];
  return createFailureList(refused_turns, overview, () => "");
}

export function createBooks({ status: { books } }) {
  const terms = Object.entries(BOOK_LABELS).map(([key, label]) => [label, books[key]]);
  return [createSum(terms, "Funded", books.funded)];
}

function createReplicas({ replica_id, replicas, replica_ids, scheduler }) {
  if (!replicas.length) return [createNote("Unknown while this replica does not answer.")];
  const createRole = (replica) => {
    if (!replica) return createBadge("unreachable", "bad");
    if (replica.recovery_state !== "current") {
      return createBadge(replica.recovery_state.replace("_", " "), "warning");
    }
    if (replica.leader_id === null) return createBadge("no leader", "warning");
    return replica.is_leader ? createBadge("leader", "active") : createBadge("follower", "good");
  };
  const ids = replicas.map((_, index) => replica_ids?.[index] ?? index);
  const rows = replicas.map((replica, index) => [
    ids[index] === replica_id ? `${replica_id} (this view)` : `${ids[index]}`,
    createRole(replica),
    replica ? formatNumber(replica.applied_index) : "–",
  ]);
  const table = createTable(["Replica", "State", "Ledger index"], rows);
  if (!scheduler) return [table];
  const onlineCount = scheduler.validators.filter((validator) => validator.is_online).length;
  return [table, createNote(`${onlineCount} of ${scheduler.validators.length} validators are online.`)];
}

export function createReplicaSection(overview) {
  return createSection("replicas", ["Replicas"], createReplicas(overview));
}
