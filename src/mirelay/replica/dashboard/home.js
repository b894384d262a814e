// The first page. It assumes a reader who has never heard of Mirelay.

import { createChart } from "./chart.js";
import {
  createAccountLink,
  createBadge,
  createCommand,
  createElement,
  createItem,
  createNote,
  createSection,
  createTable,
  createVersionLink,
  formatDiscardedVersions,
  formatDuration,
  formatNumber,
  formatWait,
} from "./elements.js";
import * as panels from "./panels.js";

const MAX_CLASS_COUNT = 20;
const CPU_TORCH_INDEX = "https://download.pytorch.org/whl/cpu";
const PHOTO_TASKS = ["photo-classes", "masked-photos"];
const TASK_DESCRIPTIONS = new Map([
  ["photo-classes", "an image classifier, on labelled photos"],
  ["masked-photos", "a model that fills in hidden parts of photos, which need no labels"],
  ["chat", "a language model, on conversations or plain text"],
  ["speech", "a speech recognizer, on recordings with transcripts"],
  ["next-byte", "a language model that predicts the next byte of a text"],
  ["synthetic-images", "an image classifier, on generated images"],
  ["masked-tokens", "a model that fills in hidden tokens of generated sequences"],
]);

function createClassList(classNames) {
  if (!Array.isArray(classNames)) return [];
  const [label, names] = [`${formatNumber(classNames.length)} classes`, classNames.join(", ")];
  if (classNames.length <= MAX_CLASS_COUNT) return [createElement("p", {}, `${label}: ${names}`)];
  return [createElement("details", {}, createElement("summary", {}, label), names)];
}

function createTask({ task_name, task_options_json }, { parameters, version }) {
  const { class_names, separators, ...options } = JSON.parse(task_options_json);
  if (options.backbone?.name) options.backbone = options.backbone.name;
  const description = TASK_DESCRIPTIONS.get(task_name) ?? "a model that the operator's own code defines";
  const settings = Object.entries(options).map(([name, value]) => `${name}=${JSON.stringify(value)}`);
  return [
    createElement(
      "p",
      {},
      `Contributors take turns training ${description}. A turn takes about `,
      `${formatDuration(parameters.turn_duration_ms)} on your own computer, with your own data.`,
    ),
    ...createClassList(class_names),
    createElement(
      "p",
      {},
      "Your files stay with you. An accepted change to the model is public, and can reveal ",
      "information about your data, such as whether you trained on a given example.",
    ),
    createElement("p", {}, "Anyone can download the model, now at ", createVersionLink(version, "head"), "."),
    createNote([`Task ${task_name}`, ...settings].join(", ")),
  ];
}

function describePay(pay) {
  if (!pay.settled_count) return "No turn is settled yet.";
  const formatMean = (total, count) => (count ? ` (mean ${formatNumber(+(total / count).toFixed(1))})` : "");
  return (
    `Of the last ${pay.settled_count} settled turns, ` +
    `${pay.paid_count} got paid${formatMean(pay.rewards, pay.paid_count)} and ` +
    `${pay.forfeit_count} lost the deposit${formatMean(pay.forfeits, pay.forfeit_count)}.`
  );
}

function formatCredits(amount, { credit_value }) {
  if (!credit_value) return formatNumber(amount);
  const value = ((amount * credit_value.micros) / 1e6).toLocaleString("en-US", { maximumFractionDigits: 6 });
  return `${formatNumber(amount)} (${value} ${credit_value.currency})`;
}

function createTerms({ pay, enrollment }, { parameters, close_reason }, wait) {
  if (close_reason !== null) return [createNote(`The network is closed, so no new turn earns anything. ${describePay(pay)}`)];
  const rows = [
    ["Reward, by how much it helps", `0 to ${formatCredits(parameters.max_reward, enrollment)}`],
    ["Deposit, returned after the turn", formatCredits(parameters.deposit, enrollment)],
    ["From acceptance to pay, at least", formatDuration(parameters.window_ms)],
    ["Wait for a turn, which is free", formatWait(wait)],
  ];
  const risk =
    "There is no fee, also if your computer stops or your change is refused. You lose the deposit only for an " +
    "upload outside the published limits, which Mirelay checks first, or for harm that a challenge proves.";
  return [createTable([], rows), createElement("p", {}, risk), createNote(`${describePay(pay)} The operator sets a credit's value.`)];
}

function formatInstallCommand({ task_name, task_options_json, is_private, enrollment: { install_source } }) {
  const { backbone, lora_rank } = TASK_DESCRIPTIONS.has(task_name) ? JSON.parse(task_options_json) : {};
  const requirements = {
    heic: PHOTO_TASKS.includes(task_name),
    timm: backbone?.library === "timm",
    transformers: backbone?.library === "transformers",
    speech: task_name === "speech",
    peft: lora_rank > 0,
    privacy: is_private,
  };
  const extras = Object.keys(requirements).filter((name) => requirements[name]);
  const suffix = extras.length ? `[${extras}]` : "";
  const requirement = install_source ? `mirelay${suffix} @ ${install_source}` : `WHEEL${suffix}`;
  return `pip install --extra-index-url ${CPU_TORCH_INDEX} '${requirement}'`;
}

function describeSponsorship({ next_sponsorship_ms }, overview) {
  const waitMs = next_sponsorship_ms - panels.getLedgerTime(overview);
  if (waitMs <= 0) return "Join. The operator sponsors your deposit.";
  return `This hour's sponsored deposits are used up. Join in ${formatDuration(waitMs)}, or add --voucher with a voucher.`;
}

function createJoinSteps(page, { close_reason }, overview) {
  if (close_reason !== null) return [createNote("The network is closed, and assigns no more turns.")];
  const isBuiltIn = TASK_DESCRIPTIONS.has(page.task_name);
  const taskNote = isBuiltIn ? "" : " TASK is the operator's code. Read it before you run it.";
  const workArguments = isBuiltIn ? "DATA" : "DATA --task TASK";
  const layout = page.task_name === "photo-classes" ? " It has one subdirectory per class." : "";
  const createStep = (text, ...commands) =>
    createElement("li", {}, text, ...commands.map(createCommand));
  return [
    createElement(
      "ol",
      { class: "steps" },
      createStep(
        page.enrollment.install_source ? "Install Mirelay." : "Get Mirelay's WHEEL from the operator, and install it.",
        formatInstallCommand(page),
      ),
      page.sponsored_deposit_count
        ? createStep(describeSponsorship(page, overview), `mirelay join '${page.link}'`)
        : createStep("Get a VOUCHER that covers the deposit, and join.", `mirelay join --voucher 'VOUCHER' '${page.link}'`),
      createStep(`Test your computer and your data at the path DATA, for free.${layout}${taskNote}`, `mirelay check ${workArguments}`),
      createStep("Queue, train and get paid. Keep the computer online.", `mirelay contribute ${workArguments}`),
    ),
  ];
}

// `reverts` has the newest, so it includes any restore that discards one of them.
function describeRevert(revert, reverts) {
  const { version, restored_version, undo, percent } = revert;
  if (!undo) return [" restored ", createVersionLink(restored_version), `, and discarded ${formatDiscardedVersions(revert)}`];
  const text = [percent < 100 ? ` undid ${percent}% of ` : " undid ", createVersionLink(undo.version)];
  const restore = reverts.findLast((item) => !item.undo && item.restored_version < version && version < item.version);
  return restore ? [...text, ", but ", createVersionLink(restore.version), " discarded that undo"] : text;
}

function createInterventions({ reverts, revert_count, exclusions, exclusion_count }) {
  const items = [
    ...reverts.map((revert) => {
      const text = [createVersionLink(revert.version), ...describeRevert(revert, reverts)];
      return createItem(revert.version, [createBadge("revert", "warning"), " ", ...text], createNote(revert.explanation));
    }),
    ...exclusions.map(({ account_id, explanation }) =>
      createItem(
        account_id,
        [createBadge("excluded", "bad"), " Account ", createAccountLink(account_id)],
        createNote(explanation),
      ),
    ),
  ];
  if (!items.length) return [createNote("No version was reverted, and no account is excluded.")];
  const omittedCount = revert_count + exclusion_count - items.length;
  return omittedCount ? [...items, createNote(`${formatNumber(omittedCount)} more are not listed.`)] : items;
}

export function createHomePage(page, overview) {
  const { ledger } = overview;
  const { status } = ledger;
  return [
    createElement("dl", { id: "figures", class: "figures" }, ...panels.createFigures(ledger)),
    createSection("task", ["What is being trained"], createTask(page, status)),
    createSection("terms", ["What a turn earns and risks", "in credits"], createTerms(page, status, overview.wait)),
    createSection("join", ["How to join"], createJoinSteps(page, status, overview), "wide"),
    createSection("chain", ["Chain", "newest turn first"], panels.createChain(ledger, overview), "wide"),
    createSection("quality", ["Quality", "of the exported model, on held-out examples"], createChart(ledger.evaluations, ledger.evaluation_breaks ?? [])),
    createSection("members", ["Now training"], panels.createMembers(ledger, overview)),
    createSection("windows", ["Open challenge windows"], panels.createWindows(ledger, overview)),
    createSection("refusals", ["Refusals", "the deposit returns"], panels.createRefusals(ledger, overview)),
    createSection("rejections", ["Rejections", "the deposit is lost"], panels.createRejections(ledger, overview)),
    createSection("deferrals", ["Deferred turns", "the newest"], panels.createDeferrals(ledger, overview)),
    createSection("queue", ["Queue"], panels.createQueue(ledger, overview)),
    createSection("interventions", ["Reverts and exclusions"], createInterventions(page)),
    createSection("books", ["Books", "in credits"], panels.createBooks(ledger)),
    panels.createReplicaSection(overview),
  ];
}
