from contextlib import closing
from types import SimpleNamespace

import pytest

from mirelay.consensus.log import HardState, LogWrite
from mirelay.consensus.log_store import SqliteLogStore
from mirelay.consensus.messages import Entry, Rejoin
from mirelay.operator.recovery.backup import create_backup
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica.disk.data_directory import DataDirectory
from mirelay.simulation.cluster.local import LocalCluster
from tests.support.networks import run_replicas


def write_second_entry(config, term, is_cold_start=False):
    entry = Entry(2, term, Rejoin(0, term, is_cold_start))
    with closing(SqliteLogStore(DataDirectory(config.data_directory).log_path)) as log:
        log.write(LogWrite(HardState(term=term, commit_index=1), (entry,)))


@pytest.fixture
def backup(request, tmp_path, monkeypatch):
    monkeypatch.setattr(LocalCluster, "start_nodes", lambda self, role: None)
    with run_replicas(tmp_path, getattr(request, "param", 1)) as cluster:
        config = load_config(cluster.layout.get_config_path(Role.REPLICA, 0), ReplicaConfig)
        write_second_entry(config, term=2)
        create_backup(config, root := tmp_path / "backup")
        yield SimpleNamespace(config=config, root=root, log_path=DataDirectory(root).log_path)
