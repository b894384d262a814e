"""What simulated contributors, validators and the operator share: failover and retries."""

from functools import partial

from msgspec.structs import replace

from mirelay.protocol.commands import SubmitTurn
from mirelay.protocol.errors import ErrorCode, RequestError
from tests.deterministic.network_definition import create_message

RETRY_INTERVAL_MS = 400
SUBMISSION_DUPLICATE_FACTOR = 10  # A run has far fewer submissions than consensus messages.


class Client:
    def __init__(self, world, key):
        self.world, self.key = world, key
        self.pending_count = 0  # Requests without a final outcome.
        self.unreachable_machines = set()  # Cut off from this client only.
        self._machine = world.machines[0]
        self._was_reply_lost = False

    def call_leader(self, handler):
        """Return `handler(process)` of the first reachable replica that does not redirect.

        Return None if there is none, or if its reply is lost. A paused replica runs the handler
        when it resumes, after the client's timeout.
        """
        world = self.world
        for machine in self._iterate_machines():
            process = machine.process
            if process is None or machine in world.unreachable_machines | self.unreachable_machines:
                continue
            if process.is_paused:
                if process.core.proposer is not None:
                    process.schedule_step(0, _call_handler, handler, process)
                continue
            result = _call_handler(handler, process)
            if isinstance(result, RequestError) and result.code.is_retryable:
                continue
            self._machine = machine
            return None if machine.drops_replies or self._draw_reply_loss() else result
        return None

    def send_request(self, request, on_outcome=None, is_cancelled=lambda: False):
        """Send the same bytes until they have a final outcome: None, or the refusal's code."""
        request = replace(request, nonce=self.world.create_name())
        self.pending_count += 1
        attempt_type = _SubmissionAttempt if isinstance(request, SubmitTurn) else _Attempt
        attempt_type(self, request, on_outcome, is_cancelled).send_message()

    def _iterate_machines(self):
        first = self._machine
        yield first
        yield from (machine for machine in self.world.all_machines if machine is not first)

    def _draw_reply_loss(self):
        """Two successive replies are never lost, because that is a fault of the client's link."""
        world = self.world
        is_lost = not self._was_reply_lost and world.random.random() < world.loss_probability
        self._was_reply_lost = is_lost
        if is_lost:
            world.coverage["network.lost_reply"] += 1
        return is_lost


class _Attempt:
    def __init__(self, client, request, on_outcome, is_cancelled):
        self._client, self._world = client, client.world
        self._request, self._on_outcome = request, on_outcome
        self._message = create_message(client.key, request)
        self._is_cancelled = is_cancelled
        self._is_resolved = False

    def send_message(self):
        if self._is_resolved or self._is_cancelled():
            return
        if refusal := self._client.call_leader(self._post_message):
            self._resolve_outcome(refusal.code, refusal.body.ledger_index)
        else:
            self._world.schedule_event(RETRY_INTERVAL_MS, self.send_message)

    def _post_message(self, process):
        process.post_request(self._message, partial(self._receive_outcome, process.machine))

    def _receive_outcome(self, machine, outcome):
        world = self._world
        is_cut_off = machine in world.unreachable_machines or machine.drops_replies
        if is_cut_off or world.random.random() < world.loss_probability:
            return
        if isinstance(outcome, RequestError):
            if not outcome.code.is_retryable:
                self._resolve_outcome(outcome.code, outcome.body.ledger_index)
        elif outcome.refusal is not None:
            self._resolve_outcome(outcome.refusal.code, None)
        else:
            self._resolve_outcome(None, outcome.ledger_index)
            world.notify_moment("acknowledged", machine)

    def _resolve_outcome(self, code, ledger_index):
        world = self._world
        is_applied = code in (None, ErrorCode.REQUEST_REPLAYED)
        if is_applied:  # The index of a `state_conflict` is a lower limit for checkpoints.
            world.checker.chain.check_receipt(self._message.compute_id(), ledger_index)
        if self._is_resolved:
            return
        self._is_resolved = True
        self._client.pending_count -= 1
        world.record_event("response", code or "applied", self._message.payload)
        if self._on_outcome:
            world.schedule_event(0, self._on_outcome, None if is_applied else code)


class _SubmissionAttempt(_Attempt):
    """A delayed copy arrives even after its sender has rebased, restarted or been refused."""

    def _post_message(self, process):
        world = self._world
        process.core.get_proposer()  # A follower redirects the client.
        if world.random.random() < SUBMISSION_DUPLICATE_FACTOR * world.duplicate_probability:
            world.schedule_event(world.random.randrange(2000), self._deliver_copy, "duplicate")
        if (delay_ms := world.submission_release_ms - world.now_ms) > 0:
            world.schedule_event(delay_ms + world.draw_delay(), self._deliver_copy, "delayed")
        else:
            self._deliver_message(process)

    def _deliver_copy(self, cause):
        self._world.record_event("network", f"{cause}_submission", self._message.payload)
        self._client.call_leader(self._deliver_message)

    def _deliver_message(self, process):
        self._world.checker.slots.record_submission(self._request, process.core.get_proposer().term)
        super()._post_message(process)


def _call_handler(handler, process):
    try:
        return handler(process)
    except RequestError as error:
        return error
