# U29: a proxy's `DOMAIN\user` was refused, and `NO_PROXY` ignored CIDR ranges

**Symptom.** `HTTPS_PROXY=http://OFFICE\alex:PASSWORD@HOST:PORT` got an error that demanded the form which it had. `NO_PROXY=10.0.0.0/8` had no effect.

**Cause.** yarl refuses a backslash in a URL's authority, and ends the authority at `#`, `/` or `?`, which passwords contain. `urllib.request.proxy_bypass` compares only names.

**Options.** An error that names percent-encoding would have been shorter, but users share this variable with other programs, which accept it.

**Fix.** Everything before the last `@` is the credentials, and only the rest goes to the URL parser. A host that is an IP address is compared with each range in `NO_PROXY`.
A name is not resolved for that, because behind a proxy it may not resolve.

**Tests.** `contributor/test_proxy.py`: `test_proxy_receives_the_bytes_of_the_credentials` and `test_no_proxy_and_loopback_are_direct`.
