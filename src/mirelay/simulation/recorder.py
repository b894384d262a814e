"""Records the attempts of a `NetworkClient` in a history."""

import ssl
from collections.abc import Sequence

from mirelay.client.calls import Attempt
from mirelay.protocol.tls_contexts import TrafficClass, get_public_client_context
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import Message
from mirelay.simulation.history import Exchange, HistoryWriter, RequestSent


def get_observer_context(invite: Invite) -> ssl.SSLContext:
    """The harness steers and times the run, so a replica must not shed its connections."""
    return get_public_client_context(invite.ca_pem, TrafficClass.TURN)


class ExchangeRecorder:
    """A client observer. `client_id` must be the same for all clients that share a stored index."""

    def __init__(self, writer: HistoryWriter, client_id: str) -> None:
        self._writer = writer
        self._client_id = client_id
        self._last_poll_key: tuple[int | None, int | None] | None = None

    def observe_start(self, attempt: Attempt) -> None:
        if (attempt.method, attempt.path.partition("?")[0]) == ("POST", "/v1/requests"):
            record = RequestSent(self._client_id, attempt.start_time, attempt.request)
            self._writer.write_record(record)

    def __call__(self, attempt: Attempt) -> None:
        path = attempt.path.partition("?")[0]
        # The client discarded a response that has a failure, so it learned nothing from it.
        is_answered = attempt.failure is None and attempt.status is not None
        if path == "/v1/presence" and is_answered:
            # Everything that the checker reads in a presence reply is a function of the index.
            poll_key = (attempt.status, attempt.index)
            if poll_key == self._last_poll_key:
                return
            self._last_poll_key = poll_key
        self._writer.write_record(
            Exchange(
                client_id=self._client_id,
                method=attempt.method,
                path=path,
                sent_s=attempt.start_time,
                received_s=attempt.end_time,
                request=attempt.request if path == "/v1/requests" else None,
                status=attempt.status if is_answered else None,
                ledger_index=attempt.index if is_answered else None,
                response=_select_json_body(attempt) if is_answered else None,
            )
        )


def _select_json_body(attempt: Attempt) -> object:
    """Return the decoded body, or None for a blob or a weights file."""
    if attempt.error is not None:
        return attempt.error
    body = attempt.response
    items: Sequence[object] = body if isinstance(body, list | tuple) else [body]
    return body if all(isinstance(item, Message | dict) for item in items) else None
