"""The comparison of two releases runs to its table, and its count of forfeits can be positive."""

import sys

from benchmarks.offline_chain.observation import ObservedChain
from benchmarks.release_verdicts.table import summarize_chains
from tests.smoke.datasets import write_idx_dataset
from tests.smoke.processes import run_python
from tests.validation.growing_chain import GrowingChain


def test_release_equals_itself(tmp_path):
    options = "--workload=mlp", "--seed-count=1", "--turn-count=5", "--probe=noise"
    arguments = sys.executable, tmp_path, "--fashion-mnist", write_idx_dataset(), *options

    output = run_python("-m", "benchmarks.release_verdicts", *arguments)

    rows = dict(line.strip("| ").split(" | ") for line in output.splitlines()[2:])
    assert int(rows["Honest turns"].split("; ")[0]) >= 5 and rows["Forfeited"] == "0; 0"
    assert {"`noise`", "`flipped-labels`"} < rows.keys()
    assert all(len(set(cell.split("; "))) == 1 for cell in rows.values())


def test_observer_finds_the_forfeit_of_a_harmful_turn():
    class Chain(ObservedChain, GrowingChain):
        pass

    chain = Chain(1)
    assert chain.find_forfeit(is_challenged=True) is None
    limits, parent, child = chain._accepted
    (erased := child.copy()).parameters[:] = -parent.parameters
    chain._accepted = limits, parent, erased
    assert chain.find_forfeit(is_challenged=True) == "harm"
    assert chain.measure_loss_rise(chain.cheater_data) > 1


def test_table_counts_each_outcome():
    def create_turn(label, outcome, credits, **fields):
        fields |= {"version": 0, "size": 100, "norm_ratio": credits / 100}
        return {"label": label, "outcome": outcome, "credits": credits} | fields

    turns = [
        create_turn("honest", "accepted", 30, forfeit="harm"),
        create_turn("narrow", "accepted", 0),
        create_turn("honest", "refused", 0),
        create_turn("noise", "accepted", 5, loss_rise=0.02),
    ]
    chain = {"loss": 1, "version_0": {"loss": 2}, "turns": turns}
    rows = summarize_chains([chain | {"job": job} for job in ({}, {"cheaters": ["noise"]})])
    assert [rows[key] for key in ("Refused", "Accepted and unpaid", "Forfeited")] == ["1"] * 3
    assert rows["`noise`"] == "2/2, 0.50, +2.0%"
