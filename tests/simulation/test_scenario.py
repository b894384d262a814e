from collections import Counter
from pathlib import Path

import pytest
from click.testing import CliRunner

from mirelay.cli.main import main
from mirelay.protocol.config_files import load_config
from mirelay.simulation.actors.schedule import create_schedule
from mirelay.simulation.scenario import PROTOCOL_BEHAVIORS, PopulationSettings, Scenario
from mirelay.simulation.strategies.registry import BUILT_IN_STRATEGIES

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
REMOTE = "replica_count = 1\nremote_replicas = [{port = 1, internal_port = 2}]\n"
MACHINES = f"{REMOTE}[machines]\na = ['replica-0', 'validator-0']\n"
FAULT = "[[faults.scheduled]]\nkind = '{}'\ntarget = '{}'"


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.rglob("*.toml")), ids=lambda p: p.name)
def test_example_scenario_is_valid(path):
    behaviors = load_config(path, Scenario).population.list_behaviors()
    assert set(behaviors) <= {*BUILT_IN_STRATEGIES, *PROTOCOL_BEHAVIORS}


def test_demo_scenario_equals_defaults():
    assert load_config(SCENARIO_DIRECTORY / "demo.toml", Scenario) == Scenario()


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("turn_cuont = 3", "turn_cuont"),
        ("replica_count = 2", "replica_count"),
        ("[population]\nhonest = 3", "the nearest valid key is `honest_count`"),
        ("[population]\ncheater_fraction = 0.85", "cheater_fraction=0.85"),
        ("[population.cheater_mix]", "cheater_mix is empty"),
        ("[population.cheater_mix]\nnosie = 1", "unknown strategy 'nosie'"),
        ("[[faults.scheduled]]\nkind = 'kil'\ntarget = 'leader'", "'kil'"),
        ("[[faults.scheduled]]\nkind = 'kill'\ntarget = 'leadr'", "target='leadr' is neither"),
        ("[[faults.scheduled]]\nkind = 'kill'\ntarget = 'replica-3'", "not among the 3"),
        ("[[faults.scheduled]]\nkind = 'corrupt_log'\ntarget = 'holder'", "does not apply"),
        ("[[faults.random]]\ncount = 1\nmin_duration_seconds = 9", "min_duration_seconds=9"),
        ("[machines]\na = ['replica-0']", "machines needs remote_replicas"),
        (f"{REMOTE}[machines]\na = ['honest-4']", "machines has 'honest-4', expected"),
        (f"{REMOTE}[machines]\na = ['reference']", "machines has 'reference', expected"),
        (f"{REMOTE}[machines]\na = ['honest-0']\nb = ['honest-0']", "more than once"),
        (f"{REMOTE}{FAULT.format('kill', 'leader')}", "need machines"),
        (f"{MACHINES}{FAULT.format('partition', 'leader')}", "kind='partition'"),
        (f"{MACHINES}{FAULT.format('kill', 'validator-1')}", "target='validator-1'"),
        (f"{REMOTE}[machines]\n'../a' = ['scripted']", "$.machines"),
        ("[task]\nname = 'masked-photos'", "needs a real dataset: pass --data PATH"),
        ("[dataset]", "Pass --data PATH"),
        ("[dataset]\npath = 'missing'", "dataset.path does not exist"),
        ("[dataset]\nmin_collection_size = 4000", "exceeds max_collection_size=3000"),
        ("[dataset]\n[data]\nlabel_noise = 0.5", "[data] describes synthetic data"),
        ("[dataset]\n[[faults.scheduled]]\nkind = 'kill'\ntarget = 'holder'", "target='holder'"),
        ("[pooled]\nstep_count = 1", "[pooled] needs a [dataset]"),
        ("[population.hostile_tickets]\nwatcher = 1", "hostile_tickets has 'watcher'"),
        ("[population.hostile_tickets]\nslow-link = 1", "needs a [links] table"),
        ("[population.hostile_tickets]\nfalse-haed = 1", "unknown strategy 'false-haed'"),
        ("[parameters]\ndepsit = 1", "depsit"),
        ("[task.options]\nimage_sise = 8", "image_sise"),
    ],
)
def test_invalid_scenario_names_the_key(tmp_path, monkeypatch, text, message):
    for name in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS"):
        monkeypatch.setenv(name, "1")  # The command sets them, and this restores them.
    path = tmp_path / "scenario.toml"
    path.write_text(text)
    result = CliRunner().invoke(main, ["simulate", str(path), "--directory", str(tmp_path / "run")])
    assert result.exit_code == 1
    assert message in result.output


def test_run_refuses_a_directory_with_files(tmp_path):
    (tmp_path / "notes.txt").write_text("text")
    result = CliRunner().invoke(main, ["demo", "--directory", str(tmp_path)])
    assert result.exit_code == 1
    assert "not empty" in result.output


@pytest.mark.parametrize("seed", range(5))
def test_demo_schedule_has_every_behavior(seed):
    schedule = create_schedule(Scenario(seed=seed))
    counts = Counter(turn.behavior for turn in schedule)
    assert counts.pop("vanish") == 4
    assert counts.total() == 7
    assert counts.keys() == Scenario().population.cheater_mix.keys()
    versions = [turn.release_version for turn in schedule]
    assert versions == sorted(versions)
    assert versions[-1] < 18


def test_schedule_depends_only_on_the_scenario():
    assert create_schedule(Scenario(seed=1)) == create_schedule(Scenario(seed=1))
    assert create_schedule(Scenario(seed=1)) != create_schedule(Scenario(seed=2))


def test_schedule_follows_the_weights():
    population = PopulationSettings(
        cheater_fraction=0.5, vanish_fraction=0, cheater_mix={"noise": 3, "no-op": 1}
    )
    schedule = create_schedule(Scenario(turn_count=40, population=population))
    assert Counter(turn.behavior for turn in schedule) == {"noise": 30, "no-op": 10}


def test_hostile_tickets_queue_from_the_start_and_never_leave():
    population = PopulationSettings(
        cheater_fraction=0, vanish_fraction=0, hostile_tickets={"false-head": 2}
    )
    schedule = create_schedule(Scenario(population=population))
    assert [(turn.release_version, turn.turn_count) for turn in schedule] == [(0, None)] * 2


def test_first_round_of_turns_has_its_share_of_cheaters():
    population = PopulationSettings(honest_count=12, cheater_fraction=0.25, vanish_fraction=0)
    schedule = create_schedule(Scenario(turn_count=300, population=population))
    assert sum(turn.release_version == 0 for turn in schedule) in (4, 5)
    assert [turn.queue_position // 3 for turn in schedule[:4]] == pytest.approx([0, 1, 2, 3], abs=1)
