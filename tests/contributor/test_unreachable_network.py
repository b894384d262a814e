import re

import pytest

from mirelay.cli import account
from mirelay.contributor.state import StateDirectory
from mirelay.protocol.tls import create_authority
from mirelay.protocol.tokens import Invite
from mirelay.simulation.cluster.processes import reserve_ports
from tests.support.commands import get_error_message


@pytest.mark.parametrize("command", ["status", "statement"])
def test_read_command_names_each_unreachable_replica(tmp_path, monkeypatch, command):
    monkeypatch.setattr(account, "_READ_TIMEOUT_S", 2.0)
    ca_pem = create_authority("test").certificate_pem
    with reserve_ports(2) as ports:
        urls = tuple(f"https://127.0.0.1:{port}" for port in ports)
        StateDirectory(tmp_path).initialize(Invite("a" * 64, ca_pem, urls))
        message = get_error_message(command, "--directory", tmp_path)
    assert all(f"{url}: cannot connect" in message for url in urls)
    assert float(re.search(r"in ([\d.]+) s", message)[1]) < 30  # The client's default timeout.
