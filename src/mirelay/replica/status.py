"""What a replica reports about itself, in every state and at constant cost."""

from aiohttp import web

from mirelay.protocol.api import REPLACEMENTS_HEADER, RecoveryState, ReplicaStatus
from mirelay.protocol.network import Role
from mirelay.replica.core import ReplicaCore
from mirelay.replica.http import create_json_response
from mirelay.replica.repair import BlobRepair


class StatusApi:
    def __init__(self, core: ReplicaCore, repair: BlobRepair) -> None:
        self._core = core
        self._repair = repair

    @property
    def routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/replica", self.get_replica)]

    async def get_replica(self, request: web.Request) -> web.Response:
        core, inventory = self._core, self._core.inventory
        return create_json_response(
            ReplicaStatus(
                replica_id=core.peers.replica_id,
                is_serving=core.is_serving,
                is_leader=core.proposer is not None,
                leader_id=core.node.leader_id,
                term=core.node.term,
                last_index=core.node.last_index,
                applied_index=core.applied_index,
                recovery_state=self._get_recovery_state(),
                blob_count=inventory.named_count,
                blob_bytes=inventory.named_bytes,
                missing_blob_count=inventory.missing_count,
                missing_blob_bytes=inventory.missing_bytes,
                scrub=self._repair.scrub_progress,
                repair_error=self._repair.fetch_error if core.has_needed_blobs else None,
            )
        )

    async def add_replacement_count(
        self, request: web.Request, response: web.StreamResponse
    ) -> None:
        """Without it, a client that talks to one replica would not notice the others' moves."""
        if self._core.is_serving:
            members = self._core.get_ledger().state.members.values()
            count = sum(member.generation for member in members if member.role is Role.REPLICA)
            response.headers[REPLACEMENTS_HEADER] = str(count)

    def _get_recovery_state(self) -> RecoveryState:
        if not self._core.node.is_active:
            return RecoveryState.RECOVERING
        if self._core.inventory.missing_count:
            return RecoveryState.REPAIRING
        return RecoveryState.CURRENT if self._core.is_serving else RecoveryState.CATCHING_UP
