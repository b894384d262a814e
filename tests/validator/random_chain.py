"""A ledger whose versions are a random walk, and an auditor that follows it."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import torch
from msgspec.structs import replace

from mirelay.client.errors import NetworkUnavailableError
from mirelay.ledger.signatures import list_signatures
from mirelay.protocol import commands
from mirelay.protocol.records import Archive
from mirelay.tasks.metric.metric import create_euclidean_metric
from mirelay.tasks.task import TrainingRecipe
from mirelay.tasks.training.runner import ModelRunner
from mirelay.validation.secret_gradient import SecretGradient
from mirelay.validation.secret_sample import HashedWeights
from mirelay.validator.audits import Auditor
from mirelay.validator.delta_recorder import DeltaRecorder
from mirelay.validator.lost_versions import LostVersions
from tests.ledger.driver import OPERATOR, VALIDATORS, WINDOW_MS, LedgerDriver

_PARAMETER_COUNT = 8192
_EXAMPLE_COUNT = 128
_LIMITS = SimpleNamespace(reference_norm=1)
_GRADIENT = np.full(_PARAMETER_COUNT, -1 / _PARAMETER_COUNT, np.float32)


class _SignDataset:
    def __len__(self):
        return _EXAMPLE_COUNT

    def load_batch(self, indices):
        return {"signs": torch.from_numpy(indices % 2 * 2.0 - 1)}


class _LinearTask:
    """The loss falls with the mean weight, so every delta stays downhill for ever."""

    recipe = TrainingRecipe(torch.optim.SGD)

    def create_model(self):
        return torch.nn.Linear(_PARAMETER_COUNT, 1, bias=False)

    def compute_losses(self, model, batch, generator):
        return batch["signs"] * model.weight[0, 0] / 50 - model.weight.mean()


class RandomChain:
    """Serves as the auditor's client, reader and worker."""

    def __init__(self, directory):
        self.driver, self._generator = LedgerDriver.create_funded(), np.random.default_rng(0)
        self.state, self._author = self.driver.state, self.driver.add_account(100_000)
        self.runner, self.secret_data = ModelRunner(_LinearTask()), _SignDataset()
        self._weights = {self.state.head.weights_hash: self.runner.create_initial_weights(0)}
        self.metric = create_euclidean_metric(self.runner.manifest)
        self.path, self.read_versions = directory / "sketches.sqlite", []
        self.secret_seed = 0
        self.inverted_versions = {}  # By the version that is served as their inverse.
        self.lost_versions, self.archived_count = (), 1
        self.recent, self.failed_versions = SimpleNamespace(size_bytes=1), []

    async def get_versions(self, start, count):
        return [
            replace(item, turn_id=None, inverted_version=self.inverted_versions[item.version])
            if item.version in self.inverted_versions
            else item
            for item in self.state.versions[start : start + count]
        ]

    async def get_signatures(self, start, count):
        return list_signatures(self.state, start, count)

    @property
    def secret_data_hash(self):
        return str(self.secret_seed)

    async def get_turn(self, turn_id):
        return self.state.turns[turn_id]

    async def get_weights(self, version, weights_hash):
        if version in self.lost_versions:
            if weights_hash:
                self.failed_versions.append(version)  # A real download would time out.
            raise NetworkUnavailableError(f"No replica serves version {version}")
        self.read_versions.append(version)
        return HashedWeights(weights_hash, self._weights[self.state.versions[version].weights_hash])

    async def get_network(self):
        return SimpleNamespace(archive=Archive("https://archive.example", self.archived_count))

    async def wait_for_file(self, path):
        await self.get_weights(int(path.split("/")[3]), None)

    async def run_function(self, function, *arguments, **keywords):
        return function(*arguments, **keywords)

    def create_generator(self, *labels):
        return np.random.default_rng(self.secret_seed)

    def create_recorder(self):
        return DeltaRecorder(self, lambda *_: self, LostVersions(self), self.path, seed=0)

    async def start_auditor(self):
        self.recorder = self.create_recorder()
        await self.recorder.record_versions(self.state.head.version, self.metric)
        return Auditor(self, self.recorder)

    def draw_delta(self, slope=0.02):
        delta = self._generator.standard_normal(_PARAMETER_COUNT, np.float32)
        delta[0] = 1
        return delta + np.float32(slope - delta.mean())

    def append_delta(self, delta):
        turn, versions = self._accept_delta(delta)
        # Without evidence, a turn neither drains the reward pool nor enters the cohort.
        subject_hash = self.driver.hash_turn(turn.turn_id)
        report = commands.ReportAudit(turn.turn_id, subject_hash, 0, agreement_percent=0)
        self.driver.send(VALIDATORS[1], report)
        self.driver.advance_time(WINDOW_MS)
        return turn, versions

    def _accept_delta(self, delta):
        turn = self.state.turns[self.driver.complete_turn(self._author)]
        parent = self._weights[turn.parent_hash]
        child = dataclasses.replace(parent, parameters=parent.parameters + delta)
        self._weights[turn.submission.weights_hash] = child
        return turn, (parent, child)

    def append_versions(self, count):
        deltas = [self.draw_delta() for _ in range(count)]
        for delta in deltas:
            self.append_delta(delta)
        return deltas

    def revert_version(self, version):
        self.driver.send(OPERATOR, commands.RevertVersion(version, ""))

    async def score_delta(self, auditor, delta):
        turn, versions = self._accept_delta(delta)
        loss = self.runner.task.compute_losses
        gradient = SecretGradient(
            _GRADIENT, np.arange(_EXAMPLE_COUNT), anchor=versions[0], compute_losses=loss
        )
        report = await auditor.audit_turn(turn, self, versions, _LIMITS, self.metric, gradient)
        self.driver.send(VALIDATORS[1], replace(report, agreement_percent=0))
        self.driver.advance_time(WINDOW_MS)
        return report.score_micros
