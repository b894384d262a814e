"""The benchmarks of an aged network run on a short chain."""

import re

from benchmarks.aged_network import write_aged_network
from mirelay.simulation.cluster.local import reserve_replicas
from mirelay.simulation.cluster.processes import reserve_ports
from tests.smoke.processes import run_with_constants
from tests.support.models import create_specification, create_stub_model


def test_state_transfer(tmp_path):
    with reserve_replicas(3) as replicas, reserve_ports(2) as ports:
        urls = tuple(f"http://127.0.0.1:{port}" for port in ports)
        specification = create_specification(tmp_path, replicas)
        write_aged_network(tmp_path, specification, create_stub_model(8), 170, 32, urls)
        output = run_with_constants(
            "benchmarks.state_transfer", tmp_path, "--run-count=1", ARCHIVE_URLS=urls, BASELINE_S=1
        )
    assert re.search(r"^\| [\d.]+ \| \d+ \|", output, re.MULTILINE)
