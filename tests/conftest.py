import gc
import os
from unittest import mock

import pytest
from hypothesis import settings

from tests.support.shared_files import DIRECTORY_VARIABLE

# Test processes run in parallel, so each one gets a single compute thread.
os.environ["OMP_NUM_THREADS"] = "1"
os.environ["OPENBLAS_NUM_THREADS"] = "1"
# No test contacts a public host, and aiohttp parses the system's authorities on every import.
os.environ["SSL_CERT_FILE"] = os.devnull

settings.register_profile("seeded", derandomize=True, deadline=None, database=None)
settings.load_profile("seeded")


@pytest.hookimpl(wrapper=True)
def pytest_collection():
    """Exclude the objects of torch and the other imported modules from garbage collection."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.fixture(autouse=True, scope="session")
def isolate_cache_directory(tmp_path_factory):
    """Keep photo indexes out of the user's cache directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture(autouse=True, scope="session")
def fork_replicas():
    """A replica's imports take more CPU time than most tests. `simulate` still runs them."""
    from tests.support.fork_server import ForkingProcessGroup

    with mock.patch("mirelay.simulation.cluster.local.ProcessGroup", ForkingProcessGroup):
        yield


@pytest.fixture(autouse=True, scope="session")
def set_shared_directory(tmp_path_factory, worker_id):
    directory = tmp_path_factory.getbasetemp()
    os.environ[DIRECTORY_VARIABLE] = str(directory if worker_id == "master" else directory.parent)
