"""What a replica reports about itself, in every state and at constant cost."""

import shutil
import ssl
from collections import Counter
from collections.abc import Sequence

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from mirelay.protocol import api
from mirelay.protocol.api import JOBS_PATH, PROBLEMS_PATH, REPLACEMENTS_HEADER, RecoveryState
from mirelay.protocol.network import Role, count_replica_replacements
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.protocol.rules_versions import MAX_RULES_VERSION
from mirelay.protocol.tls import get_expiry_s
from mirelay.protocol.types import MAX_INTEGER, decode_json
from mirelay.replica.blobs.checkpoint_manager import CheckpointManager
from mirelay.replica.blobs.repair import BlobRepair
from mirelay.replica.routes.internal import get_caller_identity
from mirelay.replica.runtime import ReplicaRuntime, get_monotonic_ms
from mirelay.replica.serving.http import create_json_response, read_body

_REPLICA_PATH = "/v1/replica"
_PROBLEM_DECODER = msgspec.json.Decoder(api.ValidatorProblem)


class StatusApi:
    def __init__(
        self,
        config: ReplicaConfig,
        runtime: ReplicaRuntime,
        repair: BlobRepair,
        checkpoint_manager: CheckpointManager,
        public_key: str,
    ) -> None:
        self._public_key = public_key
        self._data_directory = config.data_directory
        self._certificate_expiry_s = get_expiry_s(config.certificate_file.read_bytes())
        self._runtime = runtime
        self._core = runtime.core
        self._leadership = runtime.leadership
        self._lag_monitor = runtime.lag_monitor
        self._repair = repair
        self._checkpoint_manager = checkpoint_manager
        # By validator index.
        self._validator_problems: dict[int, dict[str, str]] = {}  # Then by `secret_data_hash`.
        self._validator_expiries_s: dict[int, int] = {}
        self._validator_generations: Counter[int] = Counter()

    @property
    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(_REPLICA_PATH, self.get_replica),
            web.get("/v1/scheduler", self.get_scheduler),
        ]

    @property
    def internal_routes(self) -> list[web.RouteDef]:
        return [web.post(PROBLEMS_PATH, self.post_problem)]

    async def get_replica(self, request: web.Request) -> web.Response:
        return create_json_response(self.describe_replica())

    async def get_scheduler(self, request: web.Request) -> web.Response:
        return create_json_response(self.describe_scheduler())

    async def post_problem(self, request: web.Request) -> web.Response:
        index = get_caller_identity(request).index
        problem = decode_json(await read_body(request, api.MAX_REQUEST_BYTES), _PROBLEM_DECODER)
        scheduler = self._core.get_proposer().scheduler
        scheduler.jobs.record_contact(scheduler.clock.time_ms)
        # A rotation outdates the last report of a validator that has exited. Others repeat theirs.
        secret_data_hash = self._core.get_ledger().state.secret_data_hash
        self._validator_problems[index] = {secret_data_hash: problem.message}
        return create_json_response(None)

    @web.middleware
    async def observe_validators(
        self, request: web.Request, handler: Handler
    ) -> web.StreamResponse:
        identity = get_caller_identity(request)
        if identity.role == "validator":
            self._validator_generations |= Counter({identity.index: identity.generation})
        if identity.role == "validator" and request.path in (JOBS_PATH, _REPLICA_PATH):
            self._core.health.record_validator(identity.index, get_monotonic_ms())
        if request.path in (JOBS_PATH, PROBLEMS_PATH):
            index = identity.index
            not_after = request.get_extra_info("peercert")["notAfter"]
            self._validator_expiries_s[index] = ssl.cert_time_to_seconds(not_after)
            self._validator_problems.pop(index, None)
        return await handler(request)

    def describe_replica(self) -> api.ReplicaStatus:
        core, inventory = self._core, self._core.inventory
        checkpoint_problem = self._checkpoint_manager.describe_missing_base()
        conflict = self._runtime.history_conflict
        return api.ReplicaStatus(
            replica_id=core.peers.replica_id,
            is_serving=core.is_serving,
            is_leader=core.proposer is not None,
            leader_id=core.node.leader_id,
            term=core.node.term,
            last_index=core.node.last_index,
            applied_index=core.applied_index,
            recovery_state=self._get_recovery_state(checkpoint_problem is not None),
            blob_count=inventory.named_count,
            blob_bytes=inventory.named_bytes,
            missing_blob_count=inventory.missing_count,
            missing_blob_bytes=inventory.missing_bytes,
            scrub=self._repair.scrubber.progress,
            repair_error=conflict or self._repair.fetcher.fetch_error or checkpoint_problem,
            free_disk_bytes=self._measure_free_disk(),
            certificate_expiry_s=self._certificate_expiry_s,
            max_rules_version=MAX_RULES_VERSION,
            replica_generations={
                index: core.peers.get_peer(index).generation for index in core.peers.replica_ids
            },
            validator_generations=dict(self._validator_generations),
            logged_keys=core.peers.list_logged_keys(),
            is_replacement_lost=core.is_serving and self._is_replacement_lost(),
            internal_url=core.peers.own_peer.internal_url,
            public_key=self._public_key,
            has_history_conflict=conflict is not None,
            has_recent_leader=self._leadership.has_recent_leader,
            has_lost_entries=(loss := core.node.log_loss) is not None and not loss.is_accepted,
            lagging_peer_ids=self._lag_monitor.lagging_peer_ids,
        )

    def describe_scheduler(self) -> api.SchedulerStatus:
        scheduler, state = self._core.get_proposer().scheduler, self._core.get_ledger().state
        time_ms, calls = scheduler.clock.time_ms, scheduler.calls
        online_indexes = scheduler.jobs.list_online_validators(time_ms)
        return api.SchedulerStatus(
            validators=tuple(
                api.ValidatorStatus(
                    index,
                    index in online_indexes,
                    self._validator_problems.get(index, {}).get(state.secret_data_hash)
                    or _describe_failing_jobs(scheduler.jobs.list_failing_job_ids(index)),
                    self._validator_expiries_s.get(index),
                )
                for role, index in state.members
                if role is Role.VALIDATOR
            ),
            pending_turn_count=len(state.pending_turns),
            online_ticket_count=scheduler.presence.get_position(MAX_INTEGER, time_ms),
            ready_count=sum(calls.holds_head(item, time_ms) for item in calls.account_ids),
            time_ms=time_ms,
            turn_progress=tuple(
                api.TurnProgress(
                    turn.turn_id, device.presence.progress, scheduler.slots.get_slot(turn.turn_id)
                )
                for turn in state.pending_turns
                if (device := scheduler.presence.find_online_device(turn.account_id, time_ms))
            ),
            is_new_leader=self._leadership.is_new_leader,
            is_clock_stopped=self._leadership.is_clock_stopped,
            has_recent_turn=self._leadership.has_recent_turn,
            start_ms=self._leadership.start_ms,
        )

    async def add_replacement_count(
        self, request: web.Request, response: web.StreamResponse
    ) -> None:
        """Without it, a client that talks to one replica would miss another's replacement."""
        if self._core.is_serving:
            state = self._core.get_ledger().state
            members = (*state.members.values(), *state.removed_members.values())
            response.headers[REPLACEMENTS_HEADER] = str(count_replica_replacements(members))

    def _is_replacement_lost(self) -> bool:
        peers, members = self._core.peers, self._core.get_ledger().state.members
        member = members.get((Role.REPLICA, peers.replica_id))
        return member is not None and member.generation < peers.own_peer.generation

    def _measure_free_disk(self) -> int | None:
        """A local file system answers from memory, so this does not block on the disk."""
        try:
            return shutil.disk_usage(self._data_directory).free
        except OSError:
            return None

    def _get_recovery_state(self, lacks_checkpoint: bool) -> RecoveryState:
        if not self._core.node.is_active or self._runtime.history_conflict:
            return RecoveryState.RECOVERING
        if self._core.inventory.missing_count or lacks_checkpoint:
            return RecoveryState.REPAIRING
        if self._lag_monitor.is_lagging or not self._core.is_serving:
            return RecoveryState.CATCHING_UP
        return RecoveryState.CURRENT


def _describe_failing_jobs(job_ids: Sequence[str]) -> str | None:
    return f"It has repeatedly taken job {job_ids[0]} without finishing it." if job_ids else None
