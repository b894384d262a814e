# F1744: the service ignored its proxy

**Found by** an independent, model-run test of the connectors.

**Symptom.** The service connected directly. Without a direct route, it waited for ever with an empty log.

**Cause.** The root command read the proxies, and aiohttp `SSL_CERT_FILE`, before `service run` restored the stored environment. `HTTP_PROXY` was not stored.

**Fix.** The service reads the proxies again, mirrors create their own TLS context, `HTTP_PROXY` is stored, and an outage is logged after 30 s.
Executing the process again would cover every variable, but on Windows that ends the process that Task Scheduler watches.

**Cost.** None. **Test.** `contributor/test_service_proxy.py`.
