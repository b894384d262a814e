from mirelay.consensus.messages import (
    AppendReply,
    AppendRequest,
    Entry,
    Rejection,
    Rejoin,
    TermNotice,
    VoteReply,
    VoteRequest,
)

LARGE = 2**64 - 1
HEADER = (0, 1, 7, LARGE)
NONCE_VECTOR = (LARGE, None, 3)
MESSAGES = [
    VoteRequest(*HEADER, NONCE_VECTOR, 100, True, 4, 6),
    VoteReply(*HEADER, True, None, 5, 100, False, True),
    AppendRequest(
        *HEADER, NONCE_VECTOR, 100, 4, 6, 3, (Entry(5, 6, b"x"), Entry(6, 7, Rejoin(1, 2)))
    ),
    AppendReply(*HEADER, False, NONCE_VECTOR, 5, 100, 1, 4, 3, 2, Rejection(9, 4, 6)),
    TermNotice(*HEADER),
]
