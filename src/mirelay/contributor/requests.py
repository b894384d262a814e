"""The requests of a contributor about her turn. Simulations and tests override them."""

import asyncio

from mirelay.client.network_client import NetworkClient
from mirelay.client.streams import RETRY_DELAY_S, StreamUpload
from mirelay.contributor.submission import EncodedTurn
from mirelay.protocol.commands import CommitResult, SubmitTurn, WithdrawalCause, WithdrawTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import BlobReference


class TurnRequests:
    def __init__(self, client: NetworkClient, key: SigningKey) -> None:
        self.client = client
        self.key = key
        self.upload = StreamUpload(client, key, turn_id=0)  # Each turn replaces it.

    async def upload_segments(self, encoded: EncodedTurn) -> tuple[BlobReference, ...]:
        """Return once the stream is complete on the leader."""
        self.upload.set_segments(encoded.segments, encoded.weights_hash)
        return await self.upload.wait_until_stored()

    async def submit_turn(self, encoded: EncodedTurn) -> None:
        while not await self.submit_segments(encoded, await self.upload_segments(encoded)):
            self.upload.restart_upload()  # The leader has changed.
            await asyncio.sleep(RETRY_DELAY_S)

    async def submit_segments(
        self, encoded: EncodedTurn, segments: tuple[BlobReference, ...]
    ) -> bool:
        """Return False if the leader lacks one of `segments`."""
        request = SubmitTurn(encoded.turn_id, segments, encoded.weights_hash)
        try:
            await self.client.submit_request(self.key, request)
        except RequestError as error:
            if error.code is not ErrorCode.SEGMENT_MISSING:
                raise
            return False
        return True

    async def commit_result(self, encoded: EncodedTurn) -> None:
        request = CommitResult(encoded.turn_id, encoded.weights_hash)
        try:
            await self.client.submit_request(self.key, request)
        except RequestError as error:
            # A commitment that was in flight before a restart. The next poll shows its hash.
            if error.code is not ErrorCode.STATE_CONFLICT:
                raise

    async def withdraw_turn(self, turn_id: int, cause: WithdrawalCause) -> None:
        await self.client.submit_request(self.key, WithdrawTurn(turn_id, cause))
