# Proxies, Windows and the CPU build

## Proxies

aiohttp's `trust_env` was not used. Validators and simulations share the client library, so an exported
variable would have moved their traffic too, and it also reads `.netrc`. Instead the root command enables
proxies for the contributor's and auditor's commands, in a context variable. Loopback is always direct, so a
local demo stays reachable. TLS to the replica is tunnelled, and still verified against the invite.

## Windows

`mypy --platform win32` found 67 errors. The remaining 46 are in the replica and the simulation. It cannot
find that Windows refuses to replace a mapped file: under Wine, the second write of `used-examples.msgpack`
failed, so there it is read into memory. `filelock` is used only on Windows, because it polls where `flock` blocks.

conda-forge's Windows build of Python 3.11 and PyPI's Windows wheels ran under Wine 8.0, against a replica on
Linux: `join`, `check`, a paid turn on synthetic data, `status`, `statement`, `withdraw`, `key backup`, both exports,
photo indexing, the directory lock and a raised SIGINT. Wine needed three adjustments:

- `WINEDLLOVERRIDES=ucrtbase=n,b`, without which the import of NumPy crashed.
- A `bcryptprimitives.dll` that forwards `ProcessPrng` to `advapi32.SystemFunction036`, for Rust extensions.
- `KMP_AFFINITY=disabled`, for torch's OpenMP.

Not tested: real Windows, a console, closing its window, and a model large enough to be spilled. A rename is
not flushed there, and the photo index misses an edit that preserves both size and modification time.

## Suspension

wakepy inhibits the idle timer from the moment that a device reports the head until its turn's verdict, and not during
the wait, which can last for days. It was run against a stand-in for GNOME's session manager on a real D-Bus, and on no desktop.

## The CPU build

`make install` asks the configured index for torch's `+cpu` version, and only then PyTorch's own index, which
a machine behind a package mirror cannot reach. Only the first of these two paths was run.
