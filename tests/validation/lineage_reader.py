"""Stand-ins for a validator's worker and reader, over a list of weights."""

from types import SimpleNamespace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.protocol.records import Version
from mirelay.validation.secret_sample import HashedWeights


class LineageReader:
    """The keys of `weights` are the lineage. The first `archived_count` versions are unreadable."""

    def __init__(self, weights, archived_count=0):
        self._weights, self._archived_count = weights, archived_count
        self.read_versions = []

    async def list_lineage(self, version, count):
        versions = [item for item in self._weights if item <= version][-count:]
        return [Version(item, None, "") for item in versions]

    async def count_archived_versions(self):
        return self._archived_count

    async def get_weights(self, version, weights_hash):
        self.read_versions.append(version)
        if version < self._archived_count:
            raise NetworkUnavailableError(f"The archive cannot supply version {version}.")
        return HashedWeights(weights_hash, self._weights[version])


def create_worker(runner, secret_data):
    async def run_function(function, *arguments, **keywords):
        return function(*arguments, **keywords)

    return SimpleNamespace(runner=runner, secret_data=secret_data, run_function=run_function)
