// The pages of turns, versions and accounts.

import { describeCause } from "./causes.js";
import {
  createAccountLink,
  createBadge,
  createCommand,
  createElement,
  createLink,
  createNote,
  createSection,
  createTable,
  createTurnLink,
  createVersionLink,
  formatDiscardedVersions,
  formatDuration,
  formatNumber,
  formatWait,
} from "./elements.js";
import { createStatusBadge, createSum, createVersionLabel, getLedgerTime, isViewCurrent } from "./panels.js";

const TIME_NOTE = "Times are by the ledger's clock, which stops during an outage.";

const createSpan = (...children) => createElement("span", {}, ...children);

function formatAge(timeMs, overview) {
  const age = `${formatDuration(getLedgerTime(overview) - timeMs)} ago`;
  return isViewCurrent(overview.stall) ? age : `at least ${age}`;
}

function formatPaymentTime({ turn, receipt }, overview) {
  if (receipt.is_final) {
    return `${receipt.reward ? "paid" : "closed"} ${formatAge(receipt.release_ms, overview)}`;
  }
  if (receipt.release_ms === null) return "awaits a verdict";
  if (turn.open_challenge_count) return "awaits a challenge's result";
  const remainingMs = receipt.release_ms - getLedgerTime(overview);
  if (remainingMs <= 0) return turn.audit || turn.deferral ? "due now" : "awaits the audit";
  return isViewCurrent(overview.stall) ? `due in ${formatDuration(remainingMs)}` : "unknown";
}

function formatReward({ reward, is_final }) {
  return reward === null ? "–" : `${formatNumber(reward)}${is_final ? "" : " pending"}`;
}

function createUndoneNotice(revert, remainingPercent) {
  if (!revert) return [];
  const link = createVersionLink(revert.version);
  const action = revert.undo ? `subtracted ${revert.percent}% of its change` : "undid it";
  const state = remainingPercent ? `still contains ${remainingPercent}% of` : "no longer contains";
  const text = [`The model ${state} this version: `, link, ` ${action}. ${revert.explanation}`];
  return [createElement("p", { class: "notice", "data-key": "undone" }, ...text)];
}

function createTurnSections(page, overview) {
  const { turn, receipt } = page;
  const exclusion = page.is_author_excluded ? [" ", createBadge("excluded", "bad")] : [];
  const facts = [
    ["Turn", createTurnLink(turn.turn_id, `${turn.turn_id}`)],
    ["Author", createSpan(createAccountLink(turn.account_id), ...exclusion)],
    ["Status", createStatusBadge(turn, overview)],
    ["Started", formatAge(turn.assigned_ms, overview)],
  ];
  const amounts = [
    ["Reward", formatReward(receipt)],
    ["Deposit", formatNumber(receipt.deposit)],
    ["Refunded", receipt.is_final ? formatNumber(receipt.refunded) : "–"],
    ["Forfeited", receipt.is_final ? formatNumber(receipt.forfeited) : "–"],
    ["Payment", formatPaymentTime(page, overview)],
  ];
  const cause = createElement("p", { class: "cause" }, describeCause(turn) || receipt.reason);
  // A refusal's evidence has its finding.
  const details = describeCause(turn) && !turn.refusal ? [receipt.reason, ...receipt.evidence] : receipt.evidence;
  return [
    createSection("verdict", ["Verdict"], [cause, createTable([], facts), ...details.map(createNote)]),
    createSection("pay", ["Pay", "in credits"], [createTable([], amounts), createNote(TIME_NOTE)]),
  ];
}

function createPager(noun, number, first, last) {
  const links = [
    ...(number > first ? [createLink(`#${noun}s/${number - 1}`, `Previous ${noun}`)] : []),
    ...(number < last ? [createLink(`#${noun}s/${number + 1}`, `Next ${noun}`)] : []),
  ];
  return createElement("nav", { "aria-label": `Adjacent ${noun}s` }, ...links);
}

export function createTurnPage(page, overview) {
  const { turn_id, version, settlement } = page.turn;
  const result =
    version === null
      ? [settlement ? "It did not become a version." : "It is not part of the model."]
      : ["It became ", createVersionLink(version), ", whose page has the download."];
  const summary = [
    ...createUndoneNotice(page.undone_by, page.remaining_percent),
    createElement("p", {}, ...result),
    createPager("turn", turn_id, 1, overview.ledger.recent_turns[0]?.turn_id),
  ];
  return [createSection("turn", [`Turn ${turn_id}`], summary, "wide"), ...createTurnSections(page, overview)];
}

function describeOrigin({ parent_version }, revert) {
  if (parent_version === null) return ["The operator's initial model."];
  if (!revert) return ["One turn's change to ", createVersionLink(parent_version), "."];
  const link = createVersionLink(revert.undo?.version ?? revert.restored_version);
  const action = revert.undo ? `subtracts ${revert.percent}% of the change` : "restores the weights";
  return [createBadge("revert", "warning"), ` It ${action} of `, link, `. ${revert.explanation}`];
}

export function createVersionPage({ record, turn, revert, undone_by }, overview) {
  const { version, weights_hash } = record;
  const href = `v1/versions/${version}/weights`;
  const summary = [
    ...createUndoneNotice(undone_by, turn?.remaining_percent),
    createElement("p", {}, ...describeOrigin(record, revert)),
    ...(revert && !revert.undo ? [createNote(`It discards ${formatDiscardedVersions(revert)}.`)] : []),
    createElement("a", { class: "button", href, download: "" }, "Download the weights"),
    createNote(`A safetensors file. Its weights hash, which is not the file's SHA-256, is ${weights_hash}.`),
    createNote("Once you have joined, this checks that hash against the ledger, and writes an identical file:"),
    createCommand(`mirelay model export --version ${version}`),
    createNote("The published quality is that of the running average of the versions, which mirelay model export writes."),
    createPager("version", version, 0, overview.ledger.status.version),
  ];
  return [
    createSection("version", [`Version ${version}`], summary, "wide"),
    ...(turn ? createTurnSections(turn, overview) : []),
  ];
}

function createTurnListSection({ total_count, turns, has_older_turns }, overview, path) {
  const headings = ["Turn", "Status", "Author", "Version", "Reward", "Lost", "Cause", "Payment"];
  const rows = turns.map((page) => {
    const { turn, receipt } = page;
    // A narrow screen shows the labels instead of the headings.
    const labelValue = (label, value) => createElement("span", { "data-label": label }, value);
    return [
      createTurnLink(turn.turn_id),
      createStatusBadge(turn, overview),
      labelValue("by", createAccountLink(turn.account_id)),
      turn.version === null ? "" : createVersionLabel(turn.version, page.undone_by !== null && !page.remaining_percent),
      receipt.reward ? labelValue("Reward", formatReward(receipt)) : "",
      receipt.forfeited ? labelValue("Lost", formatNumber(receipt.forfeited)) : "",
      describeCause(turn),
      formatPaymentTime(page, overview),
    ];
  });
  const emptyNote = createNote(total_count ? "No older turn." : "No turn yet.");
  const children = rows.length ? [createTable(headings, rows, "turns"), createNote(TIME_NOTE)] : [emptyNote];
  if (has_older_turns) children.push(createLink(`#${path}?before=${turns.at(-1).turn.turn_id}`, "Older turns", "older"));
  return createSection("turn-list", ["Turns", `${formatNumber(total_count)} in total`], children, "wide");
}

export function createTurnListPage(list, overview) {
  return [createTurnListSection(list, overview, "turns")];
}

function formatPosition({ senior_count, deferral }) {
  return deferral ? "deferred" : formatNumber(senior_count + 1);
}

function createQueueState({ exclusion_reason, pending_turn_id, ticket, position, wait }, { stall }) {
  if (exclusion_reason !== null) {
    return [createElement("p", {}, createBadge("excluded", "bad"), " It gets no new turns."), createNote(exclusion_reason)];
  }
  const children = [];
  if (pending_turn_id !== null) children.push(createElement("p", {}, createTurnLink(pending_turn_id), " is in progress."));
  if (!ticket) return children.length ? children : [createNote("This account is not in the queue.")];
  const isKnown = position !== null && isViewCurrent(stall);
  const rows = [
    ["Ticket", formatNumber(ticket.number)],
    ["Position among online tickets", isKnown ? formatPosition(position) : "unknown"],
    ["Device", isKnown ? (position.is_online ? "online" : "offline") : "unknown"],
    ["Wait while online", isKnown ? formatWait(wait) : "unknown"],
  ];
  const cause = isKnown && wait.unknown_reason ? [createNote(`The wait is unknown: ${wait.unknown_reason}.`)] : [];
  return [...children, createTable([], rows), ...cause, createNote("Turns are drawn among the most senior online tickets.")];
}

export function createAccountPage(page, overview) {
  const { statement } = page;
  const terms = [
    ["Vouchers and sponsored deposits", statement.vouchers],
    ["Rewards", statement.rewards],
    ["Challenge awards", statement.challenge_awards],
    ["Forfeited deposits", -statement.forfeited_deposits],
    ["Forfeited bonds", -statement.forfeited_bonds],
    ["Withdrawn", -statement.withdrawn],
    ["Locked in open turns and challenges", -statement.locked],
  ];
  const withdrawable = createNote(`${formatNumber(statement.withdrawable)} credits can be withdrawn now.`);
  return [
    createSection("account", ["Account"], [createElement("p", { class: "id" }, statement.account_id)], "wide"),
    createSection("position", ["Queue"], createQueueState(page, overview)),
    createSection("statement", ["Statement", "in credits"], [createSum(terms, "Balance", statement.balance), withdrawable]),
    createTurnListSection(page.turns, overview, `accounts/${statement.account_id}`),
  ];
}

export function createMessagePage(text, ...details) {
  return [createElement("section", { id: "message", class: "wide" }, createElement("p", {}, text), ...details)];
}

export function createMatchesPage(accountIds) {
  if (!accountIds.length) return createMessagePage("No account id starts with these digits.");
  const links = accountIds.map((id) => createElement("p", { class: "id" }, createLink(`#accounts/${id}`, id)));
  return createMessagePage("Several account ids start with these digits.", ...links);
}
