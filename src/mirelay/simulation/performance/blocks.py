"""The rate, the verdicts and the pay in each block of 100 versions. A mean hides a decline."""

import statistics
from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from mirelay.simulation.history import History, VersionScored
from mirelay.simulation.performance.steps import list_kept_turns
from mirelay.simulation.performance.summary import SECONDS_PER_HOUR
from mirelay.simulation.performance.throughput import (
    Distribution,
    list_version_times,
    summarize_serial_path,
    summarize_values,
)
from mirelay.simulation.progress import RunProgress, TurnProgress
from mirelay.simulation.scenario import HONEST

BLOCK_VERSION_COUNT = 100
_MIN_REWARD_SHARE = 0.2  # Of the block's mean honest reward, for a turn to count as paid.
_MIN_SCALE_PERCENT = 50  # A smaller scale counts as a refusal.


class BlockSummary(msgspec.Struct, frozen=True, kw_only=True):
    """docs/simulation.md defines each field."""

    last_version: int
    duration_s: float
    paid_accounts_per_hour: float
    honest_submission_count: int
    honest_paid_count: int
    honest_refusal_count: int
    honest_scaled_count: int
    honest_forfeiture_count: int
    mean_rewards: dict[str, float]
    version_gap_s: Distribution | None
    serial_path_s: dict[str, Distribution | None]
    score: VersionScored | None


def summarize_blocks(progress: RunProgress, history: History) -> list[BlockSummary]:
    points, blocks = list(list_version_times(progress).items()), []
    kept_turns, scores = list_kept_turns(progress, history), history.select_records(VersionScored)
    for index in range(0, len(points) - 1, BLOCK_VERSION_COUNT):
        versions, times_s = zip(*points[index : index + BLOCK_VERSION_COUNT + 1], strict=True)
        turns = [
            turn
            for turn in progress.turns.values()
            if turn.submitted_s is not None and times_s[0] < (turn.decided_s or 0) <= times_s[-1]
        ]
        honest_turns = [turn for turn in turns if turn.behavior == HONEST]
        mean_rewards, duration_s = _compute_mean_rewards(turns), times_s[-1] - times_s[0]
        min_reward = max(_MIN_REWARD_SHARE * mean_rewards.get(HONEST, 0), 1)
        paid_ids = [
            turn.assignment.account_id for turn in honest_turns if _get_reward(turn) >= min_reward
        ]
        scales = [
            turn.acceptance.scale_percent or 100 if turn.acceptance else 100
            for turn in honest_turns
        ]
        block_turns = [item for item in kept_turns if versions[0] < item.version <= versions[-1]]
        block_scores = (item for item in scores if versions[0] < item.version <= versions[-1])
        blocks.append(
            BlockSummary(
                last_version=versions[-1],
                duration_s=duration_s,
                paid_accounts_per_hour=len(set(paid_ids)) / (duration_s or 1) * SECONDS_PER_HOUR,
                honest_submission_count=len(honest_turns),
                honest_paid_count=len(paid_ids),
                honest_refusal_count=sum(turn.is_refused for turn in honest_turns)
                + sum(scale < _MIN_SCALE_PERCENT for scale in scales),
                honest_scaled_count=sum(scale < 100 for scale in scales),
                honest_forfeiture_count=sum(
                    bool(turn.outcome and turn.outcome.is_forfeiture) for turn in honest_turns
                ),
                mean_rewards=mean_rewards,
                version_gap_s=summarize_values(np.diff(times_s).tolist()),
                serial_path_s=summarize_serial_path(block_turns, progress, history),
                score=max(block_scores, key=lambda item: item.version, default=None),
            )
        )
    return blocks


def _get_reward(turn: TurnProgress) -> int:
    return turn.settlement.reward if turn.settlement else 0


def _compute_mean_rewards(turns: Sequence[TurnProgress]) -> dict[str, float]:
    rewards = defaultdict(list)
    for turn in turns:
        rewards[turn.behavior].append(_get_reward(turn))
    return {behavior: statistics.fmean(items) for behavior, items in sorted(rewards.items())}
