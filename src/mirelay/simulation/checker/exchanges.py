"""Extracts requests and version numbers from recorded exchanges."""

from collections import defaultdict

from mirelay.simulation.checker.ledger_view import compute_request_id
from mirelay.simulation.history import Exchange, History, RequestSent


def select_requests(history: History) -> dict[str, list[Exchange]]:
    """Return every attempt to send each signed request, by request id."""
    attempts = defaultdict(list)
    for exchange in history.select_records(Exchange):
        if (exchange.method, exchange.path) == ("POST", "/v1/requests"):
            attempts[compute_request_id(exchange.request)].append(exchange)
    return attempts


def find_interrupted_requests(history: History) -> set[str]:
    """Return the ids of the requests with an attempt that started and never ended."""
    ended = {(exchange.client_id, exchange.sent_s) for exchange in history.select_records(Exchange)}
    return {
        compute_request_id(start.request)
        for start in history.select_records(RequestSent)
        if (start.client_id, start.sent_s) not in ended
    }


def get_acknowledged_index(attempt: Exchange) -> int | None:
    body = attempt.response
    if not isinstance(body, dict):
        return None
    is_receipt = attempt.status == 200 and body.get("refusal") is None
    is_replay = body.get("code") == "request_replayed"
    return body.get("ledger_index") if is_receipt or is_replay else None


def get_head_version(exchange: Exchange) -> int | None:
    """Return the version that the response presents as the newest, if it presents one."""
    field = {"/v1/head": "version", "/v1/status": "version", "/v1/presence": "head_version"}.get(
        exchange.path
    )
    return int(exchange.response[field]) if field and exchange.status == 200 else None


def get_observed_versions(exchange: Exchange) -> list[tuple[int, str]]:
    """Return each pair of version number and weights hash in the response."""
    if exchange.status != 200:
        return []
    body = exchange.response
    match exchange.path:
        case "/v1/head":
            return [(body["version"], body["weights_hash"])]
        case "/v1/presence":
            return [(body["head_version"], body["head_hash"])]
        case "/v1/versions":
            return [(record["version"], record["weights_hash"]) for record in body]
    return []
