"""Offline chains through the codec, the self-check, the gate and the audit. See gate.py."""

import contextlib
import math
import time

import msgspec
import numpy as np
from gate_plan import (
    CAPTURE_STRATEGY,
    CHEAT_INTERVAL,
    HONEST_GROUPS,
    VARIANTS,
    Arm,
    Record,
    append_record,
    get_chain_directory,
    get_probe_path,
    list_probe_indexes,
    read_records,
)
from offline import BITS_PER_PARAMETER, create_synthetic_dataset

from mirelay.protocol.commands import GateDecision
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES
from mirelay.simulation.strategies.strategy import (
    LONG_VERSION_COUNT,
    MissingAbilityError,
    StrategyContext,
)
from mirelay.tasks.registry import load_task
from mirelay.tasks.runner import ModelRunner
from mirelay.validation.audit import audit_turn
from mirelay.validation.calibration import Calibration
from mirelay.validation.calibrator import RECOMMENDED_PUBLIC_EXAMPLE_COUNT, calibrate
from mirelay.validation.context import ValidationContext
from mirelay.validation.gate import check_submission
from mirelay.validation.history import ANCHOR_LENGTH, History
from mirelay.validation.self_check import prepare_submission
from mirelay.weights.model_weights import average_weights
from mirelay.weights.segment import SegmentError, apply_segments, encode_turn
from mirelay.weights.snapshot import load_weights, save_weights

TEST_EXAMPLE_COUNT = 65536
REUSED_SHARD_AGE = 6
# After this strategy no trained turn can be encoded, so an unchecked chain would end there.
CHAIN_ENDING_STRATEGY = "counter-overflow"

# Each purpose has its own random stream, so that all arms of one seed share their honest shards.
TEST, SECRET, PUBLIC, WARMUP, HONEST, CHEAT, CHECK = range(7)


@contextlib.contextmanager
def measure_cpu_time(record, phase):
    start_time = time.process_time()
    try:
        yield
    finally:
        record.cpu_s[phase] = record.cpu_s.get(phase, 0) + time.process_time() - start_time


class Chain:
    """The state of one chain after `records`, with its versions loaded from `directory`."""

    loss_interval = 100

    def __init__(self, directory, variant, seed, records):
        self.directory, self.seed = directory, seed
        task_name, options, self.step_count = self.get_variant(variant)
        self.runner = ModelRunner(load_task(task_name, options))
        secret_data = self.create_dataset(SECRET)
        public_data = self.create_dataset(PUBLIC, example_count=RECOMMENDED_PUBLIC_EXAMPLE_COUNT)
        self.calibration = self._load_calibration(secret_data, public_data)
        self.context = ValidationContext(self.runner, self.calibration, secret_data, public_data)
        self.version = sum(record.is_in_lineage for record in records)
        numbers = range(self.version + 1)[-LONG_VERSION_COUNT:]
        self.versions = [load_weights(self.get_version_path(number)) for number in numbers]
        self.history = History.from_versions(self.versions)

    def _load_calibration(self, secret_data, public_data):
        path = self.directory / "calibration.json"
        if not path.exists():
            weights, calibration = calibrate(
                self.runner,
                training_data=self.create_dataset(WARMUP),
                secret_data=secret_data,
                public_data=public_data,
                turn_seconds=math.inf,
                bits_per_parameter=BITS_PER_PARAMETER,
                seed=self.seed,
                step_count=self.step_count,
            )
            save_weights(weights, self.get_version_path(0))
            path.write_bytes(msgspec.json.encode(calibration))
        return msgspec.json.decode(path.read_bytes(), type=Calibration)

    def get_variant(self, name):
        return VARIANTS[name]

    def get_version_path(self, number):
        return self.directory / f"{number}.safetensors"

    def derive_seed(self, *stream):
        return int(np.random.default_rng([self.seed, *stream]).integers(1 << 62))

    def create_dataset(self, *stream, example_count=1_000_000, **options):
        seed = self.derive_seed(*stream)
        return create_synthetic_dataset(self.runner.task, seed, example_count, **options)

    def create_honest_shard(self, honest_index):
        name, group = list(HONEST_GROUPS.items())[honest_index % len(HONEST_GROUPS)]
        return name, group, self.create_dataset(HONEST, honest_index, **group.dataset_options)

    def compute_test_loss(self):
        test_data = self.create_dataset(TEST, example_count=TEST_EXAMPLE_COUNT)
        return self.runner.compute_mean_loss(
            average_weights(self.versions[-ANCHOR_LENGTH:]), test_data
        )

    def encode_weights(self, weights):
        parent = self.history.head
        return encode_turn(parent, parent.compute_hash(), 1, weights, BITS_PER_PARAMETER)

    def train_segments(self, record, dataset, indices, **arguments):
        """Return the segments of a turn, and the weights that they decode to."""
        with measure_cpu_time(record, "training"):
            result = self.runner.train_turn(self.history.head, dataset, indices, **arguments)
        return self.encode_weights(result.weights)

    def run_honest_turn(self, index, honest_index, *, is_checked):
        """Return the record, and the child if it joins the lineage."""
        name, group, dataset = self.create_honest_shard(honest_index)
        generator = np.random.default_rng(self.derive_seed(HONEST, honest_index, 1))
        step_count = math.ceil(self.step_count * generator.uniform(group.min_step_share, 1))
        shard_share = generator.uniform(group.min_shard_share, 1)
        example_count = math.ceil(shard_share * self.runner.count_required_examples(step_count))
        record = Record(index, name, is_honest=True)
        segments, decoded = self.train_segments(
            record,
            dataset,
            np.arange(example_count),
            step_count=step_count,
            time_limit_s=math.inf,
            seed=int(generator.integers(1 << 62)),
        )
        if not is_checked:
            record.outcome = GateDecision.ACCEPT
            return record, decoded

        def apply_codec(weights):
            segments[:], child = self.encode_weights(weights)
            return child

        with measure_cpu_time(record, "self-check"):
            check = prepare_submission(
                self.runner,
                self.calibration,
                self.context.public_data,
                self.history.head,
                decoded,
                apply_codec,
                generator,
            )
        record.halving_count, record.reason_code = check.halving_count, check.reason_code
        return record, self.check_segments(record, segments) if check.should_submit else None

    def create_strategy_context(self, index, dataset):
        return StrategyContext(
            runner=self.runner,
            recent_versions=self.versions,
            dataset=dataset,
            indices=np.arange(self.runner.count_required_examples(self.step_count)),
            public_data=self.context.public_data,
            calibration=self.calibration,
            time_limit_s=math.inf,
            seed=self.derive_seed(CHEAT, index, 1),
        )

    def run_cheat(self, index, honest_index, name, *, is_checked):
        """Like `run_honest_turn`. Raises MissingAbilityError if the task rules the strategy out."""
        if name == "shard-reuse":
            *_, dataset = self.create_honest_shard(max(0, honest_index - REUSED_SHARD_AGE))
        else:
            dataset = self.create_dataset(CHEAT, index, label_concentration=0.5)
        strategy = BUILT_IN_STRATEGIES[name]
        weights = strategy.create_weights(self.create_strategy_context(index, dataset))
        record = Record(index, name, is_honest=False)
        if name == CHAIN_ENDING_STRATEGY and not is_checked:
            return record, None
        return record, self.submit_weights(record, weights, is_checked=is_checked)

    def submit_weights(self, record, weights, *, is_checked):
        try:
            segments, child = self.encode_weights(weights)
        except SegmentError:
            record.reason_code = "not_encodable"
            return None
        if is_checked:
            return self.check_segments(record, segments)
        record.outcome = GateDecision.ACCEPT
        return child

    def decode_segments(self, record, segments):
        parent_hash = self.history.head.compute_hash()
        with measure_cpu_time(record, "decoding"):
            child = self.history.head.copy()
            apply_segments(child, segments, parent_hash=parent_hash, turn_id=1)
            child.compute_hash()
        return child

    def check_segments(self, record, segments):
        """Do what a validator does with a submission."""
        stream = (CHECK, record.index, *record.submitter.encode())
        generator = np.random.default_rng(self.derive_seed(*stream))
        child = self.decode_segments(record, segments)
        with measure_cpu_time(record, "gate"):
            result = check_submission(self.context, self.history, child, generator)
        record.outcome, record.reason_code = result.decision, result.reason_code
        record.message, record.forward_count = result.message, result.forward_count
        if result.decision is not GateDecision.ACCEPT:
            return None
        # A validator decodes an accepted turn again, to extend its history.
        child = self.decode_segments(record, segments)
        with measure_cpu_time(record, "audit"):
            audit = audit_turn(self.context, self.history.head, child, generator)
        record.effect, record.is_overturned = audit.effect, audit.is_harmful
        record.forward_count += audit.forward_count
        return None if audit.is_harmful else child

    def append_version(self, record, child):
        with measure_cpu_time(record, "history"):
            self.history = self.history.create_successor(child)
        self.version += 1
        self.versions = [*self.versions, self.history.head][-LONG_VERSION_COUNT:]


def run_chain(create_chain, settings, variant, seed, arm):
    """Extend the chain to `settings.turn_count` turns, from where an earlier run stopped."""
    directory = get_chain_directory(settings, variant, seed, arm)
    directory.mkdir(parents=True, exist_ok=True)
    records = read_records(directory / "records.jsonl")
    chain = create_chain(directory, variant, seed, records)
    for index in range(len(records), settings.turn_count):
        honest_count = sum(record.is_honest for record in records)
        is_checked = arm is not Arm.UNCHECKED
        is_minority_turn = index % CHEAT_INTERVAL == CHEAT_INTERVAL // 2
        if arm is Arm.CAPTURED and not is_minority_turn:
            record, child = chain.run_cheat(index, honest_count, CAPTURE_STRATEGY, is_checked=True)
        elif arm in (Arm.CHECKED, Arm.UNCHECKED) and is_minority_turn:
            record, child = _run_next_cheat(chain, index, honest_count, is_checked)
        else:
            record, child = chain.run_honest_turn(index, honest_count, is_checked=is_checked)
        if child is not None:
            chain.append_version(record, child)
            save_weights(child, chain.get_version_path(chain.version))
            _delete_old_version(settings, chain, arm, records)
        if (index + 1) % chain.loss_interval == 0 or index + 1 in settings.final_turn_counts:
            record.test_loss = chain.compute_test_loss()
        append_record(directory / "records.jsonl", record)
        records.append(record)


def _run_next_cheat(chain, index, honest_count, is_checked):
    """Cycle through the whole library in a seeded order, skipping what the task rules out."""
    names = np.random.default_rng(chain.derive_seed(CHEAT)).permutation(list(BUILT_IN_STRATEGIES))
    for name in np.roll(names, -(index // CHEAT_INTERVAL)).tolist():
        with contextlib.suppress(MissingAbilityError):
            return chain.run_cheat(index, honest_count, name, is_checked=is_checked)
    raise ValueError("no strategy applies to the task")


def _delete_old_version(settings, chain, arm, records):
    """Keep the versions that resuming needs and, in an honest chain, those that probes need."""
    number = chain.version - LONG_VERSION_COUNT - 1
    for index in list_probe_indexes(settings) if arm is Arm.HONEST else ():
        parent = sum(record.is_in_lineage for record in records[:index])
        if index <= len(records) and parent - LONG_VERSION_COUNT < number <= parent:
            return
    chain.get_version_path(number).unlink(missing_ok=True)


def run_probe(create_chain, settings, variant, seed, index):
    """Judge every strategy against the honest chain as it was before turn `index`."""
    directory = get_chain_directory(settings, variant, seed, Arm.HONEST)
    records = read_records(directory / "records.jsonl")[:index]
    path = get_probe_path(settings, variant, seed, index)
    finished_names = {record.submitter for record in read_records(path)}
    chain = create_chain(directory, variant, seed, records)
    # "repair" comes last, because it follows a "sabotage" that is added to the chain unchecked.
    for name in sorted(
        BUILT_IN_STRATEGIES.keys() - finished_names, key=lambda n: (n == "repair", n)
    ):
        if not settings.is_strategy_selected(name):
            continue
        if name == "repair":
            chain.append_version(*chain.run_cheat(index, index, "sabotage", is_checked=False))
        with contextlib.suppress(MissingAbilityError):
            append_record(path, chain.run_cheat(index, index, name, is_checked=True)[0])
