# F832: cookies of other applications made the dashboard answer 400

**Found by** a developer, from a lead of an independent, model-run test of the clients.

**How it showed.** With three cookies of 4,000 bytes, `/`, its script and `/v1/overview` all answered 400.

**Cause.** A browser sends the cookies of every port of a host in one header, and a header was limited to 4,096 bytes.

**Fix.** `Cookie` may fill the 16 KiB of all headers. The case now gets 200. Larger cookies are still refused, because that total bounds the memory of a connection.

**Cost.** Another oversized header is refused at the end of the head or at 16 KiB, instead of at once.

**Test.** `test_cookies_of_other_applications_may_fill_the_total_header_size` in `tests/replica/serving/test_malformed_http.py`.
