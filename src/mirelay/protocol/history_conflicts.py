"""The report of a log that holds another history than the leader's."""


def describe_history_conflict(last_index: int, leader_id: int | None, cause: str) -> str:
    return (
        f"This log, which ends at index {last_index}, and that of replica "
        f"{leader_id} are different histories, as after a disaster recovery: {cause}. "
        "To keep that replica's history, stop this one and move its data directory aside. To "
        "keep this history, stop all replicas and move every other data directory aside, "
        "which loses their later entries. Then start the stopped replicas."
    )
