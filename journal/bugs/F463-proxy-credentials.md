# F463: a proxy password with a non-ASCII character did not authenticate

**Found by** an independent, model-run test of the clients (promise K17).

**How it showed.** A proxy URL that worked with curl got status 407. With a password outside Latin-1, the client sent nothing, and failed after 30 s.

**Cause.** aiohttp decodes the URL's credentials as UTF-8, and encodes them as Latin-1.

**Fix.** `find_proxy` decodes them as Latin-1, so the proxy receives the bytes that the URL names. Replicas and mirrors share that function.

**Cost.** A proxy that expects Latin-1 needs its bytes in the URL, such as `%FC`.

**Test.** `contributor/test_proxy.py::test_proxy_receives_the_bytes_of_the_credentials`.
