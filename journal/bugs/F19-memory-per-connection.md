# F19: one anonymous connection could occupy 19 MiB

**Found by** an independent, model-run test of the HTTP layer (promises S17 and S20).

**How it showed.** Sixty connections that each pipelined 32 long polls with 32 headers of 4 kB grew the replica from 84 to 1,035 MiB.

**Cause.** aiohttp parses up to 32 pipelined requests ahead, and Python stores a header with one character above U+FFFF
in four bytes a character. asyncio's TLS layer adds buffers of 256 and 512 KiB.

**Fix.** The queue has two requests, the headers of one request have at most 16 KiB, and each TLS buffer 64 KiB.
A shorter queue alone was not enough: one request of 0.7 MiB on each of 8,192 connections is still 5.6 GiB. A check
in the handler was not enough either, since headers that never end reach no handler. So the limit is in a subclass
of the parser. A queue of one would pause and resume the transport for every request. The same sixty connections now add 30 MiB.

**Cost.** A request with more than 16 KiB of headers is refused, where the documented limit was 128 KiB. The replica
sets three private attributes of aiohttp's handler, which has no option for its queue; a test fails if they lose their effect.

**Tests.** `test_at_most_two_pipelined_requests_are_queued`, `test_total_size_of_the_headers_is_limited` and
`test_every_pipelined_request_is_answered` in `tests/replica/serving/test_connections.py`.
