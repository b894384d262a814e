from tests.scheduling.harness import Harness


class Pipeline(Harness):
    """`turns` are in the order of seniority. Every account polls, with the head by default."""

    def __init__(self, member_count=8, **parameters):
        defaults = {
            "pipeline_depth": 8,
            "slot_ms": 1000,
            "turn_duration_ms": 8000,
            "turn_timeout_ms": 9000,
            "max_audit_backlog": 20,
        }
        super().__init__(member_count, **defaults | parameters)
        self.advance_time(100 * member_count)
        self.turns = self.state.pending_turns

    def advance_time(self, duration_ms):
        self.run_for(duration_ms, self.accounts)

    def set_ready(self, *indexes, **fields):
        for index in indexes:
            account_id = self.turns[index].account_id
            self.presence_fields[account_id] = {"progress": 1.0, **fields}
            self.poll_presence(account_id)

    def format_slots(self):
        """One letter for each turn: none, prepare or submit."""
        return "".join(self.poll_presence(turn.account_id).slot[0] for turn in self.turns)
