"""Promise 1: what the network acknowledged is in the final ledger and on every live replica."""

from collections.abc import Iterator

from mirelay.simulation.checker.exchanges import (
    get_acknowledged_index,
    get_observed_versions,
    select_requests,
)
from mirelay.simulation.checker.ledger_view import LedgerView
from mirelay.simulation.history import Exchange, History, ReplicaObservation


def check_acknowledged_requests(ledger: LedgerView, history: History) -> Iterator[str]:
    for request_id, attempts in select_requests(history).items():
        applied_index = ledger.applied_indices.get(request_id)
        for attempt in attempts:
            index = get_acknowledged_index(attempt)
            if index is not None and index != applied_index:
                yield (
                    f"request {request_id} was acknowledged to {attempt.client_id} at index "
                    f"{index}, but its index in the final ledger is {applied_index}"
                )


def check_observed_versions(ledger: LedgerView, history: History) -> Iterator[str]:
    for exchange in history.select_records(Exchange):
        for version, weights_hash in get_observed_versions(exchange):
            final_hash = ledger.weights_hashes.get(version)
            if final_hash != weights_hash:
                yield (
                    f"{exchange.client_id} saw version {version} with hash {weights_hash}, "
                    f"but its hash in the final ledger is {final_hash}"
                )


def check_stored_weights(ledger: LedgerView, history: History) -> Iterator[str]:
    observations = history.select_records(ReplicaObservation)
    replica_ids = ledger.list_members("replica")
    observed_count = len({observation.replica_id for observation in observations} & replica_ids)
    if 2 * observed_count <= len(replica_ids):
        yield (
            f"only {observed_count} of {len(replica_ids)} replicas served their versions at "
            "the end of the run, which is not a majority"
        )
    for observation in observations:
        served_hashes = dict(enumerate(observation.weights_hashes))
        for version, expected_hash in ledger.weights_hashes.items():
            if served_hashes.get(version) != expected_hash:
                yield (
                    f"replica {observation.replica_id} rebuilt version {version} with hash "
                    f"{served_hashes.get(version)}, expected {expected_hash}"
                )
