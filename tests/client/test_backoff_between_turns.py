from mirelay.client.retry_policy import RetryPolicy
from mirelay.protocol.api import PresenceReply, QueueState


def test_only_a_former_member_without_a_ticket_retries_at_its_poll_interval():
    policy, backoffs_s = RetryPolicy(is_internal=False), []
    policy.record_poll()
    for state in (QueueState.IDLE, QueueState.ASSIGNED, QueueState.IDLE):
        policy.record_presence_reply(PresenceReply(state, 2500, 0, 0, "hash"))
        backoffs_s.append(policy.compute_backoff_s(failure_count=12, elapsed_s=100))
    assert backoffs_s[0] >= 30
    assert 1.25 <= backoffs_s[2] <= 2.5
