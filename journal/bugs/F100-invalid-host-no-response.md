# F100: a target with an invalid host got no response

**Found by** an independent, model-run test of the HTTP layer (promise C20).

**How it showed.** `GET http://xn--a/v1/head` got silence, and the log a traceback.

**Cause.** yarl decodes a host lazily, and aiohttp first reads it while it builds the request, outside its error handling.

**Fix.** The parser reads the host and the port, and turns their errors into `malformed_request`.

**Cost.** None.

**Test.** `test_target_with_an_invalid_host_is_refused` in `tests/replica/serving/test_connections.py`.
