"""Merging the histories of machines whose monotonic clocks differ."""

import json
from types import SimpleNamespace

import msgspec
import pytest

from mirelay.protocol.config_files import ConfigError
from mirelay.simulation.description import RunDescription
from mirelay.simulation.history import (
    Exchange,
    History,
    HistoryWriter,
    ReferenceTurn,
    ResourcesSampled,
)
from mirelay.simulation.machines.directories import distribute_accounts
from mirelay.simulation.machines.merging import describe_missing_results, merge_results
from mirelay.simulation.performance.resources import summarize_resources
from mirelay.simulation.scenario import Scenario


def write_clock(directory, offset_s):
    (directory / "clock.json").write_text(json.dumps({"offset_s": offset_s}))


@pytest.fixture
def run_directory(tmp_path):
    settings = {
        "replica_count": 1,
        "remote_replicas": [{"port": 1, "internal_port": 2}],
        "machines": {"east": ["honest-0"], "west": ["validator-0"]},
    }
    RunDescription(msgspec.convert(settings, Scenario), 1, 1, 1.0).save(tmp_path)
    write_clock(tmp_path, 1000.0)
    HistoryWriter(tmp_path / "history", "harness").close()
    return tmp_path


def test_merge_shifts_times_and_keeps_durations_and_bodies(run_directory):
    results = run_directory / "machines" / "east" / "results"
    writer = HistoryWriter(results / "history", "machine")
    writer.write_record(Exchange("a", "GET", "/", 1.0, 2.0, response={"delay_s": 3.0}))
    writer.write_record(ReferenceTurn(4.0, 1, 0.5))
    writer.close()
    write_clock(results, 1100.0)
    (results / "logs").mkdir()
    (results / "logs" / "replica-0.log").write_text("line")

    merge_results(run_directory)
    merge_results(run_directory)

    assert History.load(run_directory / "history").records == [
        Exchange("a", "GET", "/", 101.0, 102.0, response={"delay_s": 3.0}),
        ReferenceTurn(4.0, 1, 0.5),
    ]
    assert (run_directory / "logs" / "replica-0.log").read_text() == "line"
    assert describe_missing_results(run_directory) == ["machine west left no results"]


def test_scripted_accounts_are_divided_evenly_among_their_machines(run_directory):
    machines = {"east": ("honest-0", "scripted"), "west": ("scripted",), "north": ("replica-0",)}
    scenario = msgspec.structs.replace(
        RunDescription.load(run_directory).scenario, machines=machines
    )
    shares = ["honest-0", "honest-1", *["scripted"] * 4]

    accounts = distribute_accounts(scenario, [SimpleNamespace(share=share) for share in shares])

    assert {name: [item.share for item in items] for name, items in accounts.items()} == {
        "east": ["honest-0", "scripted", "scripted"],
        "west": ["scripted", "scripted"],
        "north": [],
    }


def test_merge_needs_the_results_of_honest_contributors(run_directory):
    with pytest.raises(ConfigError, match="machines/east/results"):
        merge_results(run_directory)


def test_resources_combine_the_latest_sample_of_each_machine():
    samples = [
        ResourcesSampled("east", 1, {"honest": 5}, {"honest": 1.0}, 4, 1.0),
        ResourcesSampled("east", 2, {"honest": 7}, {"honest": 2.0}, 4, 1.5),
        ResourcesSampled("west", 2, {"honest": 6, "replica": 1}, {"honest": 3, "replica": 1}, 2, 1),
    ]
    summary = summarize_resources(History(samples))
    assert summary.peak_memory_bytes == {"honest": 7, "replica": 1}
    assert summary.cpu_s == {"honest": 5, "replica": 1}
    assert (summary.core_count, summary.mean_load_average) == (6, 2.5)
