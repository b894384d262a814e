# F472: an error message contained the proxy's password

**Found by** an independent, model-run test of the clients.

**How it showed.** `HTTPS_PROXY` named a port that does not answer in HTTP, and the error printed its whole URL.

**Cause.** Only `ClientHttpProxyError` was reworded, and not its base class.

**Fix.** Replica and mirror requests print only the message of such an error.

**Cost.** None.

**Test.** `contributor/test_proxy.py::test_invalid_response_of_the_proxy_reveals_no_password`.
