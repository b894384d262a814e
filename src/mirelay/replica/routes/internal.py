"""Routes for operator processes, which mutual TLS identifies and `roles.py` authorizes."""

from aiohttp import web
from aiohttp.typedefs import Handler

from mirelay.consensus.transport import CONSENSUS_PATH
from mirelay.protocol.api import (
    JOBS_PATH,
    MAX_REQUEST_BYTES,
    MAX_WAIT_MS,
    Job,
    JobPoll,
)
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.lenient_json import LenientDecoder
from mirelay.protocol.network import Role
from mirelay.protocol.tls import NodeIdentity, get_peer_identity
from mirelay.protocol.types import decode_json
from mirelay.replica.runtime import ReplicaRuntime
from mirelay.replica.serving.http import create_json_response, read_body, wait_for_scheduler
from mirelay.scheduling.jobs import GATE_RESERVATION_MS

_JOB_POLL_DECODER = LenientDecoder(JobPoll)


class InternalApi:
    def __init__(self, runtime: ReplicaRuntime) -> None:
        self._runtime = runtime
        self._core = runtime.core

    @property
    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(CONSENSUS_PATH, self.accept_peer),
            web.post(JOBS_PATH, self.poll_jobs),
        ]

    @web.middleware
    async def refuse_replaced_nodes(
        self, request: web.Request, handler: Handler
    ) -> web.StreamResponse:
        self._refuse_replaced_node(get_caller_identity(request))
        return await handler(request)

    def _refuse_replaced_node(self, identity: NodeIdentity) -> None:
        self._refuse_removed_node(identity)
        generation = self._get_current_generation(identity)
        if generation is None:  # A follower may lack the entry that has added it.
            code = ErrorCode.UNAUTHORIZED if self._core.proposer else ErrorCode.REPLICA_BEHIND
            raise RequestError(code, f"{identity} is not a current member.")
        key_epoch = self._core.peers.key_epoch
        if identity.generation < (generation := max(generation, key_epoch)):
            if identity.generation >= key_epoch and not self._is_revocation_final(identity):
                raise RequestError(
                    ErrorCode.REPLICA_RECOVERING,
                    f"This log has replaced {identity}, but that entry is not applied yet.",
                )
            raise RequestError(
                ErrorCode.MEMBER_REPLACED,
                f"Generation {identity.generation} of {identity.role} {identity.index} was "
                f"replaced by generation {generation}. Do not start it again.",
            )

    def _refuse_removed_node(self, identity: NodeIdentity) -> None:
        if identity.role == "validator" or identity.index in self._core.peers.removed_ids:
            removed_members = self._core.get_ledger().state.removed_members
            if (Role(identity.role), identity.index) in removed_members:
                raise RequestError(
                    ErrorCode.MEMBER_REPLACED,
                    f"The operator has removed {identity.role} {identity.index}. "
                    "Do not start it again.",
                )

    def _is_revocation_final(self, identity: NodeIdentity) -> bool:
        """MEMBER_REPLACED ends the caller, so an entry of another history must not cause it.

        Neither must an uncommitted one, which a later leader can replace.
        """
        if not self._core.is_serving:
            return False
        state = self._core.get_ledger().state
        member = state.members.get((Role(identity.role), identity.index))
        is_committed = member is not None and identity.generation < member.generation
        members = filter(None, (*state.members.values(), state.learner))
        committed_keys = {member.public_key for member in members}
        return is_committed or committed_keys.issuperset(self._core.peers.list_logged_keys())

    def _require_ledger_generation(self, identity: NodeIdentity) -> None:
        """Only a leader can refuse a higher generation, since a follower may lack its entry."""
        self._refuse_replaced_node(identity)
        if identity.generation != self._get_current_generation(identity):
            raise RequestError(
                ErrorCode.UNAUTHORIZED,
                f"The ledger lacks generation {identity.generation} of validator {identity.index}, "
                "as after a restore. Run `mirelay network accept-restore` if its keys were "
                f"reissued, or repeat `mirelay network replace validator {identity.index}`.",
            )

    async def accept_peer(self, request: web.Request) -> web.StreamResponse:
        return await self._runtime.transport.accept_connection(
            request, get_caller_identity(request)
        )

    async def poll_jobs(self, request: web.Request) -> web.Response:
        identity = get_caller_identity(request)
        poll = decode_json(await read_body(request, MAX_REQUEST_BYTES), _JOB_POLL_DECODER)
        proposer = self._core.get_proposer()
        proposer.rules_support.admit_validator(identity.index, poll.max_rules_version)
        self._require_ledger_generation(identity)
        scheduler = proposer.scheduler
        if poll.round_trip_ms is not None:
            scheduler.jobs.round_trips_ms[identity.index] = poll.round_trip_ms
        # A job that began before a rotation may end on the old dataset.
        if poll.job_id is None:
            scheduler.jobs.require_current_secret(identity.index, poll.secret_data_hash)
        job: Job | None = scheduler.jobs.record_poll(
            identity.index, poll.job_id, scheduler.clock.time_ms, poll.kinds
        )

        def take_job() -> bool:
            nonlocal job
            scheduler = self._core.get_proposer().scheduler
            self._require_ledger_generation(identity)
            scheduler.jobs.require_current_secret(identity.index, poll.secret_data_hash)
            job = scheduler.jobs.take_job(identity.index, scheduler.clock.time_ms, poll.kinds)
            return job is not None

        # A reservation ends without a change of the ledger.
        for _ in range(MAX_WAIT_MS // GATE_RESERVATION_MS):
            if poll.job_id or await wait_for_scheduler(
                self._runtime, take_job, GATE_RESERVATION_MS
            ):
                break
        return create_json_response(job)

    def _get_current_generation(self, identity: NodeIdentity) -> int | None:
        if identity.role == "replica":
            return self._core.peers.get_peer(identity.index).generation
        member = self._core.get_ledger().state.members.get((Role.VALIDATOR, identity.index))
        return None if member is None else member.generation


def get_caller_identity(request: web.Request) -> NodeIdentity:
    try:
        return get_peer_identity(request.get_extra_info("peercert"))
    except ValueError as error:
        raise RequestError(ErrorCode.UNAUTHORIZED, f"Unusable certificate: {error}") from error
