"""A small version of every benchmark that the documentation names runs to its end."""

import contextlib
import json
import re
import shutil
import subprocess
import time

import pytest
import safetensors.torch
import torch

from tests.smoke.datasets import ROOT_DIRECTORY, create_text
from tests.smoke.processes import read_output, run_python, run_with_constants, start_python
from tests.smoke.scenarios import SCENARIO_PATHS, shrink_scenario
from tests.tasks.photo_files import write_photos

PHOTO_SCENARIO = "scenarios/real/classification.toml"
TEXT_SCENARIO = "scenarios/real/text.toml"
SERVING_PORT = 20900  # The benchmark also uses the next one. Both are below the ephemeral range.
# A file `test_NAME.py` covers the benchmark NAME too.
covered_names = {"gate", "slot"}  # By test_handoff_parts.py.


def cover_benchmarks(*names):
    covered_names.update(names)
    return lambda test: test


def test_every_documented_scenario_and_benchmark_has_a_run():
    patterns = ("README.md", "docs/**/*.md", "examples/**/*.md")
    text = "\n".join(path.read_text() for item in patterns for path in ROOT_DIRECTORY.glob(item))
    benchmark_names = set(re.findall(r"\bbenchmarks[./](\w+)", text))
    scenario_paths = set(re.findall(r"\bscenarios/[\w/-]+\.toml", text))
    assert benchmark_names and scenario_paths
    file_names = {path.stem for path in ROOT_DIRECTORY.glob("tests/smoke/test_*.py")}
    benchmark_names -= {name.removeprefix("test_") for name in file_names}
    assert benchmark_names - covered_names == set()
    assert scenario_paths - set(SCENARIO_PATHS) == set()


@cover_benchmarks("learning_speed", "peers", "real_table")
def test_learning_speed(tmp_path):
    """The peers' bounds are computed. The frameworks themselves are not installed."""
    directory = tmp_path / "classification-1"
    output = run_with_constants(
        "benchmarks.learning_speed",
        *shrink_scenario(PHOTO_SCENARIO, tmp_path, replica_count=1, validator_count=1),
        *(directory, "--seed=1", "--stages", "pooled", "depth-1", "peers"),
        RATE_FACTORS=(8,),
        VARIANT_TURN_COUNT=2,
        PEER_GRID={"flare": [(1, 1)], "flower": [(1, 1)]},
    )
    assert re.findall(r"exit code (\S+)", output) == ["0", "0"]
    assert len((directory / "peers.jsonl").read_text().splitlines()) == 2
    assert "| Violations, all runs | 0 |" in run_python("-m", "benchmarks.real_table", directory)


def has_paid_reward(history_path):
    """Readers record the status all the time, but a settled turn only by chance."""
    records = map(json.loads, history_path.read_text().split("\n")[:-1])
    books = filter(None, (item["body"].get("books") for item in records if is_status_read(item)))
    unpaid_totals = {item["reward_pool"] + item["reserved_rewards"] for item in books}
    return len(unpaid_totals - {0}) > 1  # The pool is funded once.


def is_status_read(record):
    return record.get("path") == "/v1/status"


@cover_benchmarks("promise_check")
def test_promise_check_records_a_paid_turn(tmp_path):
    """Only the start: the phases of a whole run exceed the budget at any `--seconds`."""
    history_path = tmp_path / "run/history-1.jsonl"
    with start_python("-m", "benchmarks.promise_check", "run", history_path.parent) as process:
        while not (history_path.exists() and has_paid_reward(history_path)):
            assert process.poll() is None
            time.sleep(1)


@cover_benchmarks("serving")
def test_serving(tmp_path):
    command, directory = ("-m", "benchmarks.serving"), tmp_path / "network"
    options = f"--port={SERVING_PORT}", "--row-count=256"
    run_python(*command, "create-network", directory, "127.0.0.1", *options)
    run_python(*command, "register-accounts", directory, "--ticket-count=810")
    schedule = (directory, time.time() + 30, "downloads:5:4")
    roles = [
        ("run-replica", "--replica-id=0", "--interface=lo"),
        ("run-crowd", "--replica-id=0", "--online-count=810"),
        ("run-members",),
        ("run-validator",),
    ]
    with contextlib.ExitStack() as stack:
        replica, *clients = (
            stack.enter_context(start_python(*command, *role, *schedule)) for role in roles
        )
        crowd_output, member_output, validator_output = map(read_output, clients)
        assert " 0 violations" in crowd_output
        assert " 0 violations" in member_output
        assert "versions a minute" in validator_output
        assert "Mbit/s" in replica.stdout.readline()


@cover_benchmarks("long_chain")
def test_long_chain(tmp_path):
    arguments = shrink_scenario("scenarios/real/long-chain.toml", tmp_path)
    output = run_python("-m", "benchmarks.long_chain", *arguments, "--interval-length=2")
    for name in ("Versions a second", "Joining, s", "replica-2, MB"):
        assert re.search(rf"^\| {name} \| \w.* \| \w", output, re.MULTILINE)


@cover_benchmarks("offline_chain")
@pytest.mark.parametrize("kind", ["photos", "chat"])
def test_offline_chain(kind, tmp_path):
    arguments = shrink_scenario(f"scenarios/real/{kind}.toml", tmp_path)
    relay = {"mode": "relay", "cheaters": ["sign-flip"], "probes": ["noise"], "probe_interval": 4}
    jobs = {"mode": "pooled"}, relay | {"export_directory": str(tmp_path / "export")}
    (jobs_path := tmp_path / "jobs.jsonl").write_text("\n".join(map(json.dumps, jobs)))
    package = "benchmarks.offline_chain"

    output = run_python("-m", package, *arguments, "--precision=float32", jobs_path)

    (results_path := tmp_path / "results.jsonl").write_text(output)
    assert "sign-flip: 1 turns" in run_python("-m", f"{package}.report", results_path)
    paths = tmp_path / "export", *arguments[2].glob("test*")
    expected = json.loads(run_python("-m", f"{package}.external_score", kind, *paths))
    actual = json.loads(output.splitlines()[1])
    assert actual["accuracy"] == pytest.approx(
        expected["accuracy"], abs=10 if kind == "photos" else 0.5
    )


@cover_benchmarks("real_tuning")
@pytest.mark.parametrize("baseline", ["reference", "pooled"])
def test_real_tuning(baseline, tmp_path):
    path, _, data_path = shrink_scenario(TEXT_SCENARIO, tmp_path)
    output = run_python("benchmarks/real_tuning.py", baseline, path, f"dataset.path='{data_path}'")
    assert json.loads(output)["curve"][-1]["test_loss"] > 0


@cover_benchmarks("real_data")
def test_real_data_prepares_photos_and_the_backbone(tmp_path):
    for part in ("train", "test"):
        write_photos(tmp_path / part / "cat", [0])
    source_path = tmp_path / "model.safetensors"
    names = ("blocks.0.bias", "blocks.11.bias", "norm.bias")
    safetensors.torch.save_file({name: torch.zeros(1) for name in names}, source_path)

    run_python("benchmarks/real_data.py", "photos", tmp_path, tmp_path)
    run_python("benchmarks/real_data.py", "backbone", source_path, tmp_path)

    assert len(list(tmp_path.glob("photos/cat/*.jpg"))) == 2
    tensors = safetensors.torch.load_file(tmp_path / "backbone.safetensors")
    assert tensors.keys() == {"blocks.0.bias", "norm.bias"}


@pytest.mark.skipif(not shutil.which("dpkg-deb"), reason="needs dpkg-deb")
def test_real_data_prepares_text(tmp_path):
    (control_directory := tmp_path / "package/DEBIAN").mkdir(0o755, parents=True)
    (control_directory / "control").write_text("Package: git-doc\nVersion: 1\nArchitecture: all\n")
    (tmp_path / "package/manual.txt").write_text(create_text(0, 100))
    subprocess.run(["dpkg-deb", "--build", tmp_path / "package", tmp_path], check=True)
    output = run_python("benchmarks/real_data.py", "text", tmp_path, tmp_path)
    assert re.search(r"text.pack: \d{3} examples", output)


@cover_benchmarks("triggers")
def test_triggers():
    output = run_with_constants(
        "triggers", "--variant=tiny", "--seed=0", ATTACKED_VERSIONS=(0,), FORGERY_STEP_COUNT=2
    )
    assert "| Real backdoor, temperature=1 | 1 |" in output


@cover_benchmarks("forgery_search")
def test_forgery_search():
    output = run_with_constants(
        "forgery_search", "--variant=tiny", "--seed=0", SCREENED_CLASS_COUNT=1
    )
    assert {json.loads(line)["attack"] for line in output.splitlines()} == {"backdoor", "forgery"}


@cover_benchmarks("ledger_growth")
def test_ledger_growth():
    constants = {"RESTART_COUNT": 1, "DOWNLOAD_COUNT": 2, "WARM_UP_TURN_COUNT": 5}
    output = run_with_constants("benchmarks.ledger_growth", "--turn-count=5", "30:20", **constants)
    assert "| 30 | 20 |" in output


@cover_benchmarks("operator_commands")
def test_operator_commands():
    output = run_python("-m", "benchmarks.operator_commands", "--parameter-count=10000")
    assert "The export has" in output


@cover_benchmarks("pipeline")
def test_pipeline():
    output = run_python("-m", "benchmarks.pipeline", "new-liar", "--hour-count=1")
    assert re.search(r"paid_per_hour=[1-9]", output)


@cover_benchmarks("faults_at_rate")
def test_faults_at_rate(tmp_path):
    (path,) = shrink_scenario("scenarios/fastest-handoff.toml", tmp_path)
    arguments = path, tmp_path / "runs", "validator:50", "leader:kill", "--duration-seconds=1"
    output = run_python("-m", "benchmarks.faults_at_rate", *arguments, "--warmup-version-count=1")
    assert len(re.findall(r"RESULT .* mean gap", output)) == 2


@cover_benchmarks("stallers")
def test_stallers(tmp_path):
    (path,) = shrink_scenario("scenarios/stallers.toml", tmp_path)
    output = run_python("-m", "benchmarks.stallers", path, tmp_path / "runs", "vanish")
    assert re.search(r"^vanish: .* 0 credits lost", output, re.MULTILINE)


@cover_benchmarks("secret_scanners")
def test_secret_scanners(tmp_path):
    (tmp_path / "manual.txt").write_text(create_text(0, 100))
    (tmp_path / "notes.txt").write_text("The database password is: hX7#pq92Lm\n")
    result = json.loads(run_python("-m", "benchmarks.secret_scanners", "mirelay", tmp_path))
    assert (result["flagged"], result["flagged_paths"]) == ("1/2", [str(tmp_path / "notes.txt")])


@cover_benchmarks("step")
def test_step():
    assert "GFLOP/s" in run_python("benchmarks/step.py", "classification", "--retain-memory")
