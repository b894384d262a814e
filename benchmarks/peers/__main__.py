"""The time in which FLARE's cyclic workflow or Flower's averaging reaches a run's target loss.

    python -m benchmarks.peers flare REPORT --initial-model DIR [--peer-directory DIR]

REPORT and the initial model come from `mirelay simulate` on a real dataset. The result is one line
of JSON. Its bounds count only training and transfers, so no framework can beat them. With
--peer-directory, it also installs the real peer there and runs it, which needs Linux.
If the run had no ideal relay, all rounds run, and only `accuracy_times_s` compares the times.
"""

import argparse
import dataclasses
import itertools
import json
import os
import pickle
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
import torch
from msgspec.structs import replace

from benchmarks.peers.launcher import PEER_REQUIREMENTS
from benchmarks.peers.training import PeerInputs, PeerTrainer
from mirelay.operator.genesis.handoff_budget import derive_handoff_budget
from mirelay.simulation.baselines.runs import load_test_set
from mirelay.simulation.baselines.summary import LossPoint, find_time_to_loss, get_primary_target
from mirelay.simulation.json_files import load_json
from mirelay.simulation.observers.scoring import ScoringSet
from mirelay.simulation.performance.hardware import draw_link
from mirelay.simulation.preparation import prepare_inputs
from mirelay.simulation.report import Report
from mirelay.weights.average import RunningAverage
from mirelay.weights.model_weights import average_weights

_GAIN_SHARES = (0.5, 0.75, 0.9)  # Of the accuracy that Mirelay's run added to version 0.
_EXTRA_ROUND_FACTOR = 1.25  # A real run's step counts differ slightly from those of the bound.
# The peers listen on fixed ports and leave daemons behind, so each gets namespaces of its own.
_ISOLATION_COMMAND = (
    *("unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"),
    *("sh", "-c", 'ip link set lo up && exec "$@"', "sh"),
)

TimedVersion = tuple[float, dict[str, np.ndarray]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("peer", choices=PEER_REQUIREMENTS)
    add("report", type=Path)
    add("--initial-model", type=Path, required=True)
    add("--peer-directory", type=Path)
    add("--rate-factor", type=float, default=1.0, help="scales the recipe's learning rate")
    add("--time-factor", type=float, default=1.0, help="scales the time limit of a round")
    add("--epoch-factor", type=float, default=1.0, help="scales the epoch limit of a round")
    add("--server-rate", type=float, default=1.0, help="scales the mean of a round's deltas")
    add("--cache", type=Path, help="keeps the frozen layers' outputs for further runs")
    add("--max-round-count", type=int, default=1000)
    add("--all-rounds", action="store_true", help="continues beyond the target loss, for a plot")
    return parser.parse_args()


def install_peer(name: str, directory: Path) -> Path:
    """Return the peer's `bin` directory."""
    bin_directory = directory.resolve() / name / "bin"
    if not bin_directory.exists():
        subprocess.run([sys.executable, "-m", "venv", bin_directory.parent], check=True)
    # In isolated mode, the packages on PYTHONPATH do not count as installed.
    command = [bin_directory / "python", "-I", "-m", "pip", "install", "--quiet"]
    subprocess.run([*command, PEER_REQUIREMENTS[name]], check=True)
    return bin_directory


def iterate_ideal_versions(inputs: PeerInputs) -> Iterator[TimedVersion]:
    """Train one client after another, on a clock that counts only the slowest of each round."""
    trainer, time_s, tensors = PeerTrainer(inputs), 0.0, inputs.weights.omit_frozen().get_tensors()
    yield time_s, tensors
    for round_index in range(inputs.max_round_count):
        results = [
            trainer.train_collection(tensors, round_index * inputs.client_count + index)
            for index in range(inputs.client_count)
        ]
        counts = [result.example_count for result in results]
        for name, old in (tensors := dict(tensors)).items():
            mean = np.average([item.tensors[name] for item in results], 0, counts)
            tensors[name] = (old + inputs.server_rate * (mean - old)).astype(old.dtype)
        time_s += max(result.duration_s for result in results)
        yield time_s, tensors


def iterate_real_versions(
    inputs: PeerInputs, name: str, bin_directory: Path, round_count: int, has_links: bool
) -> Iterator[TimedVersion]:
    with tempfile.TemporaryDirectory() as directory:
        paths = inputs.collection_paths[: (round_count + 1) * inputs.client_count]
        inputs = dataclasses.replace(inputs, collection_paths=paths)
        Path(directory, "inputs.pickle").write_bytes(pickle.dumps(inputs))
        settings = [name, bin_directory, directory, round_count, int(has_links)]
        command = [sys.executable, "-m", "benchmarks.peers.launcher", *map(str, settings)]
        subprocess.run([*_ISOLATION_COMMAND, *command], check=True)
        for version in range(round_count + 1):
            yield pickle.loads(Path(directory, f"version-{version}").read_bytes())


def score_until_loss(
    versions: Iterable[TimedVersion], inputs: PeerInputs, test_set: ScoringSet, target_loss: float
) -> list[LossPoint]:
    """Each point has the best of the newest version, a recent mean, and Mirelay's average."""
    curve, recent, start_s, average = [], [], None, None
    for version, (time_s, tensors) in enumerate(versions):
        start_s = time_s if start_s is None else start_s
        weights = inputs.create_weights(tensors)
        recent = [*recent, weights][-min(32, 4 + version // 2) :]
        average = average or RunningAverage(weights.copy())
        if version:
            average.add_weights(weights)
        models = weights, average_weights(recent), average.weights
        scores = [test_set.score_weights(item) for item in models]
        score = min(scores, key=lambda item: item.test_loss)
        metrics = max((item.metrics for item in scores), key=lambda item: item.get("accuracy", 0))
        curve.append(LossPoint(version, time_s - start_s, score.test_loss, metrics))
        if score.test_loss <= target_loss:
            break
    return curve


def add_transfers(curve: list[LossPoint], inputs: PeerInputs, is_cyclic: bool) -> list[LossPoint]:
    """As in Mirelay, the first clients already have version 0.

    A cyclic result counts before its upload, and the next client's download overlaps that upload.
    """
    link = draw_link(inputs.scenario, inputs.weights.manifest.parameter_count, 0)
    size_bytes = inputs.weights.parameters.nbytes
    upload_s, download_s = size_bytes / link.uplink_bytes_s, size_bytes / link.downlink_bytes_s
    first_s, round_s = (0.0, upload_s) if is_cyclic else (upload_s, upload_s + download_s)
    return curve[:1] + [
        replace(point, elapsed_s=point.elapsed_s + first_s + (point.version - 1) * round_s)
        for point in curve[1:]
    ]


def compare_accuracy_times(curves: dict[str, list[LossPoint]]) -> dict[str, dict]:
    """Return each curve's time to each accuracy that is a share of Mirelay's gain."""
    if "accuracy" not in curves["mirelay_s"][0].metrics:
        return {}
    errors = {
        key: [replace(point, test_loss=1 - point.metrics["accuracy"]) for point in curve]
        for key, curve in curves.items()
    }
    first, *_, last = (point.test_loss for point in errors["mirelay_s"])
    return {
        f"{1 - error:.4f}": {key: find_time_to_loss(curve, error) for key, curve in errors.items()}
        for error in (first + share * (last - first) for share in _GAIN_SHARES)
    }


def measure_peer(arguments: argparse.Namespace, report: Report, directory: Path) -> dict:
    scenario, targets = report.scenario, report.progress_targets
    prepared = prepare_inputs(scenario, directory, arguments.initial_model)
    recipe, is_cyclic = prepared.model.recipe, arguments.peer == "flare"
    model = prepared.model
    budget = derive_handoff_budget(prepared.specification, model.weights.manifest, model.step_ms)
    inputs = PeerInputs(
        scenario,
        replace(
            recipe,
            learning_rate=arguments.rate_factor * recipe.learning_rate,
            epoch_limit=max(1, round(arguments.epoch_factor * recipe.epoch_limit)),
        ),
        prepared.model.weights,
        prepared.contributor_data.collection_paths,
        round_seconds=arguments.time_factor * scenario.turn_seconds,
        client_count=1 if is_cyclic else budget.parameters.pipeline_depth,
        metric_blob=model.metric_blob,
        server_rate=arguments.server_rate,
        cache_path=(arguments.cache or directory / "prefix-cache.sqlite").resolve(),
    )
    loss = get_primary_target(targets).test_loss if targets else -np.inf
    test_set = load_test_set(scenario, prepared.baseline_inputs)
    inputs.share_cache(test_set.task)
    versions = itertools.islice(iterate_ideal_versions(inputs), arguments.max_round_count + 1)
    bound = score_until_loss(versions, inputs, test_set, -np.inf if arguments.all_rounds else loss)
    curves = {"bound_loopback_s": bound, "bound_links_s": add_transfers(bound, inputs, is_cyclic)}
    if arguments.peer_directory is not None:
        bin_directory = install_peer(arguments.peer, arguments.peer_directory)
        count = round(_EXTRA_ROUND_FACTOR * len(bound))
        count = min(count, inputs.max_round_count, arguments.max_round_count)
        for key, has_links in (("real_loopback_s", False), ("real_links_s", True)):
            real = iterate_real_versions(inputs, arguments.peer, bin_directory, count, has_links)
            curves[key] = score_until_loss(real, inputs, test_set, loss)
    return {
        "target_loss": loss if targets else None,
        "mirelay_s": find_time_to_loss(report.loss_curve, loss),
        "accuracy_times_s": compare_accuracy_times({"mirelay_s": report.loss_curve, **curves}),
        "round_count": len(bound) - 1,
        "last_loss": bound[-1].test_loss,
        **{f"{key[:-2]}_curve": msgspec.to_builtins(curve) for key, curve in curves.items()},
        **{key: find_time_to_loss(curve, loss) for key, curve in curves.items()},
    }


def main() -> None:
    arguments = parse_arguments()
    report = load_json(arguments.report, Report)
    if not (report.scenario.dataset and report.scenario.links):
        sys.exit(f"{arguments.report} needs a real dataset and a [links] table.")
    os.environ.update(report.scenario.create_training_environment())
    torch.set_num_threads(report.scenario.thread_count)
    with tempfile.TemporaryDirectory() as directory:
        result = measure_peer(arguments, report, Path(directory))
    print(json.dumps(vars(arguments) | result, default=str))


if __name__ == "__main__":
    main()
