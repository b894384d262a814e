// Each function maps a response to the children of one panel.

import {
  createAccountLink,
  createBadge,
  createElement,
  createNote,
  createTable,
  formatDuration,
  formatNumber,
} from "./elements.js";

const TONES = {
  training: "active",
  submitted: "active",
  accepted: "good",
  paid: "good",
  abandoned: "warning",
  rejected: "bad",
  overturned: "bad",
};
const BOOK_LABELS = {
  balances: "Account balances",
  locked: "Locked deposits and bonds",
  reward_pool: "Reward pool",
  reserved_rewards: "Reserved rewards",
  forfeited_pool: "Forfeited",
  withdrawn: "Withdrawn",
};

function isViewCurrent(stall) {
  return !["unknown", "ledger"].includes(stall?.scope);
}

function getStatus(turn, stall) {
  if (turn.settlement) return turn.settlement.outcome;
  if (turn.state === "training" && !isViewCurrent(stall)) return "assigned";
  return turn.state === "training" && turn.role !== "holder" ? turn.role : turn.state;
}

// A successor's parent is the head at her assignment, and she has rebased since.
function formatParent(turn, prefix) {
  return `${turn.role === "successor" ? "since" : "on"} ${prefix}${turn.parent_version}`;
}

function createItem(heading, ...details) {
  return createElement("div", { class: "item" }, createElement("p", {}, ...heading), ...details);
}

function createTurnHeading(turn, stall) {
  const status = getStatus(turn, stall);
  const badge = createBadge(status.replace("_", " "), TONES[status] ?? "");
  return [badge, ` Turn ${turn.turn_id} by `, createAccountLink(turn.account_id)];
}

// The page adds the terms itself, so that a difference from the stated total would show.
function createSum(terms, totalLabel, total) {
  const difference = terms.reduce((sum, [, amount]) => sum + amount, 0) - total;
  const verdict = difference
    ? createBadge(`off by ${formatNumber(difference)}`, "bad")
    : createBadge("adds up", "good");
  const rows = [...terms, [createElement("span", {}, `${totalLabel} `, verdict), total]];
  return createTable([], rows.map(([label, amount]) => [label, formatNumber(amount + 0)]), "sums");
}

export function createFigures({ status }) {
  const point = status.evaluation;
  const lossLabel = point ? `Loss of version ${formatNumber(point.version)}` : "Loss";
  const figures = {
    Version: formatNumber(status.version),
    [lossLabel]: point?.loss_micros == null ? "–" : String(point.loss_micros / 1e6),
    ...(point?.accuracy_percent == null ? {} : { Accuracy: `${point.accuracy_percent}%` }),
    "In the queue": formatNumber(status.ticket_count),
    Accounts: formatNumber(status.account_count),
  };
  return Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
  );
}

function createVersionLabel(turn, { undone_turn_ids }) {
  if (!undone_turn_ids.includes(turn.turn_id)) return `v${turn.version}`;
  return createElement("span", {}, createElement("s", {}, `v${turn.version}`), " undone");
}

export function createChain(ledger, { stall }) {
  if (!ledger.recent_turns.length) return [createElement("li", {}, "No turn yet")];
  return ledger.recent_turns.map((turn) => {
    const status = getStatus(turn, stall);
    const isReverted = status !== "overturned" && ledger.undone_turn_ids.includes(turn.turn_id);
    const label = turn.version ? createVersionLabel(turn, ledger) : formatParent(turn, "v");
    return createElement(
      "li",
      { class: isReverted ? "" : (TONES[status] ?? ""), title: turn.settlement?.explanation ?? "" },
      createElement("strong", {}, label),
      createElement("span", {}, status.replace("_", " ")),
      createAccountLink(turn.account_id),
    );
  });
}

// A progress element without a value would animate, although nothing is known to advance.
function createProgress(turn, { scheduler, stall }) {
  const report = scheduler?.turn_progress.find((item) => item.turn_id === turn.turn_id);
  const isReported = report && isViewCurrent(stall) && scheduler.silent_turn_id !== turn.turn_id;
  if (turn.state !== "submitted" && !isReported) return createNote("No current progress report.");
  const value = turn.state === "submitted" ? 1 : report.progress;
  return createElement("progress", { "aria-label": `Progress of turn ${turn.turn_id}`, value });
}

export function createHolders({ status }, overview) {
  const turns = status.open_turns.filter((turn) => turn.version === null);
  if (!turns.length) return [createNote("Nobody holds a turn.")];
  return turns.map((turn) =>
    createItem(
      [...createTurnHeading(turn, overview.stall), ` ${formatParent(turn, "version ")}`],
      createProgress(turn, overview),
    ),
  );
}

function formatWait({ low_s, high_s }) {
  if (high_s === null) return "unknown";
  if (!high_s) return "none";
  const high = formatDuration(1000 * high_s);
  return low_s ? `${formatDuration(1000 * low_s)} to ${high}` : `under ${high}`;
}

export function createQueue({ status }, { scheduler, wait }) {
  const rows = [["Tickets", formatNumber(status.ticket_count)]];
  if (scheduler) {
    rows.push(
      ["Online", formatNumber(scheduler.online_ticket_count)],
      ["Ready to start", formatNumber(scheduler.ready_count)],
    );
  }
  return [createTable([], [...rows, ["Wait for a new ticket, which is free", formatWait(wait)]])];
}

function formatCountdown(remainingMs, stall) {
  if (remainingMs <= 0) return "ended";
  return isViewCurrent(stall) ? formatDuration(remainingMs) : "unknown";
}

export function createWindows(ledger, { scheduler, stall }) {
  const { status } = ledger;
  const turns = status.open_turns.filter((turn) => turn.version !== null).reverse();
  if (!turns.length) return [createNote("Every accepted turn is settled.")];
  const timeMs = Math.max(status.time_ms, scheduler?.time_ms ?? 0);
  const rows = turns.map((turn) => [
    createVersionLabel(turn, ledger),
    createAccountLink(turn.account_id),
    turn.audit ? formatNumber(turn.audit.reward) : "in audit",
    turn.open_challenge_count
      ? createBadge("challenged", "warning")
      : formatCountdown(turn.window_end_ms - timeMs, stall),
  ]);
  return [createTable(["Version", "Account", "Reward", "Closes in"], rows)];
}

export function createRejections({ rejected_turns }) {
  if (!rejected_turns.length) return [createNote("No recent turn was rejected or overturned.")];
  return rejected_turns.map((turn) =>
    createItem(
      [...createTurnHeading(turn), ` forfeited ${formatNumber(turn.settlement.forfeited)}`],
      createNote(turn.settlement.explanation),
    ),
  );
}

export function createBooks({ status: { books } }) {
  const terms = Object.entries(BOOK_LABELS).map(([key, label]) => [label, books[key]]);
  return [createSum(terms, "Funded", books.funded)];
}

export function createReplicas({ replica_id, replicas, scheduler }) {
  if (!replicas.length) return [createNote("Unknown while this replica does not answer.")];
  const createRole = (replica) => {
    if (!replica) return createBadge("unreachable", "bad");
    if (replica.recovery_state !== "current") {
      return createBadge(replica.recovery_state.replace("_", " "), "warning");
    }
    if (replica.leader_id === null) return createBadge("no leader", "warning");
    return replica.is_leader ? createBadge("leader", "active") : createBadge("follower", "good");
  };
  const rows = replicas.map((replica, index) => [
    index === replica_id ? `${index} (this view)` : `${index}`,
    createRole(replica),
    replica ? formatNumber(replica.applied_index) : "–",
  ]);
  const table = createTable(["Replica", "State", "Ledger index"], rows);
  if (!scheduler) return [table];
  const onlineCount = scheduler.validators.filter((validator) => validator.is_online).length;
  return [table, createNote(`${onlineCount} of ${scheduler.validators.length} validators are online.`)];
}

export function createStatement(statement) {
  const terms = [
    ["Vouchers", statement.vouchers],
    ["Rewards", statement.rewards],
    ["Challenge awards", statement.challenge_awards],
    ["Fees and forfeited deposits", -statement.forfeited_deposits],
    ["Forfeited bonds", -statement.forfeited_bonds],
    ["Withdrawn", -statement.withdrawn],
    ["Locked in open turns and challenges", -statement.locked],
  ];
  const receipts = statement.recent_receipts.map((receipt) =>
    createItem(
      [
        createBadge(receipt.status, TONES[receipt.status] ?? ""),
        ` Turn ${receipt.turn_id}`,
        receipt.is_final ? `: reward ${receipt.reward}, forfeited ${receipt.forfeited}` : "",
      ],
      createNote(receipt.reason),
    ),
  );
  return [
    createElement(
      "div",
      {},
      createSum(terms, "Balance", statement.balance),
      createNote(`${formatNumber(statement.withdrawable)} credits can be withdrawn now.`),
    ),
    createElement("div", {}, ...(receipts.length ? receipts : [createNote("No turn yet.")])),
  ];
}
