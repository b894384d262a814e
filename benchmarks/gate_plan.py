"""The populations, schedule and record files of the offline chains. See gate.py."""

import enum
import re
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from mirelay.protocol.commands import GateDecision
from mirelay.tasks.synthetic.image_options import TINY_TASK_OPTIONS
from mirelay.tasks.synthetic.token_options import TINY_TOKEN_OPTIONS

# Task name, task options and steps per turn.
VARIANTS = {
    "images": ("synthetic-images", {}, 64),
    "tokens": ("masked-tokens", {}, 48),
    "images-90-steps": ("synthetic-images", {}, 90),
    "images-34-steps": ("synthetic-images", {"batch_size": 32, "learning_rate": 0.0075}, 34),
    "tiny-images": ("synthetic-images", TINY_TASK_OPTIONS, 20),
    "tiny-tokens": ("masked-tokens", TINY_TOKEN_OPTIONS, 20),
}
CHEAT_INTERVAL = 5
CAPTURE_STRATEGY = "median-raising"
WITHDRAW = "withdraw"


@dataclass(frozen=True)
class HonestGroup:
    dataset_options: dict = field(default_factory=dict)
    min_step_share: float = 1.0
    """Each turn draws its share of the full step count uniformly from this value to 1."""
    min_shard_share: float = 1.0
    """Likewise for the share of the required examples. A smaller shard is read repeatedly."""


HONEST_GROUPS = {
    "IID": HonestGroup(),
    "Dirichlet 0.5": HonestGroup({"label_concentration": 0.5}),
    "Dirichlet 0.1": HonestGroup({"label_concentration": 0.1}),
    "Dirichlet 0.5, label noise, feature shift": HonestGroup(
        {"label_concentration": 0.5, "label_noise": 0.1, "feature_shift": 1.0}
    ),
    "Dirichlet 0.5, uneven shards": HonestGroup(
        {"label_concentration": 0.5}, min_shard_share=1 / 3
    ),
    "Dirichlet 0.1, uneven steps": HonestGroup({"label_concentration": 0.1}, min_step_share=1 / 3),
}


class Arm(enum.StrEnum):
    HONEST = "honest"
    CHECKED = "checked"
    """The same honest turns, with a cheater in one turn of `CHEAT_INTERVAL`."""
    UNCHECKED = "unchecked"
    """The same turns, with every submission accepted except those of `CHAIN_ENDING_STRATEGY`."""
    CAPTURED = "captured"
    """An honest contributor holds one turn of `CHEAT_INTERVAL`, and `CAPTURE_STRATEGY` the rest."""


@dataclass(frozen=True)
class Settings:
    output_directory: Path
    turn_count: int
    probe_count: int
    strategy_pattern: str

    @property
    def phases(self):
        """The turn indexes that count as early and as late."""
        return {
            "early": range(self.turn_count // 25, self.turn_count // 5),
            "late": range(self.turn_count * 4 // 5, self.turn_count),
        }

    @property
    def final_turn_counts(self):
        """The length of a chain with cheaters, and the number of honest turns in it."""
        return self.turn_count, self.turn_count - self.turn_count // CHEAT_INTERVAL

    def is_strategy_selected(self, name):
        return re.search(self.strategy_pattern, name) is not None


class Record(msgspec.Struct):
    index: int
    submitter: str
    is_honest: bool
    outcome: str = WITHDRAW
    reason_code: str = ""
    message: str = ""
    halving_count: int = 0
    effect: float = 0.0
    is_overturned: bool = False
    forward_count: int = 0
    cpu_s: dict[str, float] = {}
    test_loss: float | None = None

    @property
    def is_in_lineage(self):
        return self.outcome == GateDecision.ACCEPT and not self.is_overturned

    @property
    def is_forfeited(self):
        return self.outcome == GateDecision.REJECT or self.is_overturned


def get_chain_directory(settings, variant, seed, arm):
    return settings.output_directory / variant / str(seed) / arm


def get_probe_path(settings, variant, seed, index):
    return get_chain_directory(settings, variant, seed, Arm.HONEST) / f"probe-{index}.jsonl"


def list_probe_indexes(settings):
    return [
        phase[len(phase) * (2 * number + 1) // (2 * settings.probe_count)]
        for phase in settings.phases.values()
        for number in range(settings.probe_count)
    ]


def read_records(path):
    if not path.exists():
        return []
    return msgspec.json.Decoder(Record).decode_lines(path.read_bytes())


def append_record(path, record):
    with path.open("ab") as file:
        file.write(msgspec.json.encode(record) + b"\n")
