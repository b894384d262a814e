// Why a turn earned nothing, for a reader who does not know the checks.

const CAUSES = new Map([
  ["invalid_segment", "The upload was unreadable."],
  ["hash_mismatch", "The upload was not the one that its author declared."],
  ["invalid_structure", "The upload did not fit the model."],
  ["non_finite", "The upload contained invalid numbers."],
  ["norm_too_small", "The model was unchanged, or nearly so."],
  ["norm_too_large", "The change was larger than the network allows."],
  ["layer_scale", "The change rescaled a layer more than the network allows."],
  ["buffer_change", "The change to the model's statistics was larger than the network allows."],
  ["copied_delta", "The change repeated an earlier turn."],
  ["no_benefit", "The change did not improve the model in a test."],
  ["group_harm", "The change made the model worse at one class in a test."],
]);
const OUTCOME_CAUSES = {
  rejected: "The change broke a rule of the network.",
  overturned: "A challenge showed that the change harms the model.",
  abandoned: "No result arrived.",
  voided: "The turn was cancelled through no fault of its author.",
  paid: "The change was accepted, but added too little for a reward.",
};

// Returns an empty string for a turn that has earned a reward, or still may.
export function describeCause({ refusal, deferral, settlement }) {
  if (refusal) return CAUSES.get(refusal.finding.code) ?? "The change made the model worse in a test.";
  if (deferral?.reason_code === "challenge_upheld") return OUTCOME_CAUSES.overturned;
  if (!settlement) return deferral ? OUTCOME_CAUSES.abandoned : "";
  return settlement.reward ? "" : (CAUSES.get(settlement.reason_code) ?? OUTCOME_CAUSES[settlement.outcome]);
}
