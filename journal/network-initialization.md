# Creating a network, and running one in tests

## Problem

`network init` has a slow part that needs torch (warm-up turns and calibration) and a fast part
(keys, certificates, the genesis record and directories). Operators need both, all or nothing. Tests
and simulations need many networks, on a machine where other runs choose ports at the same time.

## Two steps

`calibrate_model` returns an `InitialModel`, and `write_network` turns one into directories. On a
shared 32-core EPYC with one thread and a load average near 17, the whole command took 23.6 s for
`examples/network.toml`. `write_network` for three replicas took 0.09 CPU seconds with a hand-made
model of 8,192 parameters. Replicas treat the calibration as opaque text, so the end-to-end tests
use that model, and act as the validator with its real keys. One test uses a real validator.

Starting a replica cost 0.7 CPU seconds, nearly all of it imports. An idle replica of three cost
0.03 CPU seconds per second, and one scripted turn about 0.13 on each. The number of process starts
therefore decides the cost of the suite. The first version used three replicas in almost every test
and cost 125 CPU seconds for 34 tests. Tests whose subject is not replication now use one.

The directories are written in a private sibling directory and renamed. `rename(2)` fails on a
target that is not empty, so two concurrent runs cannot overwrite each other either.

## Initial funding

Credits enter only through a signed request, so the genesis record has no pool. `pool_funding` is
stored in the operator's directory, and `network fund` submits it with a fixed nonce, which makes it
apply once. The first version of `network fund AMOUNT` used a random nonce and dropped it after a
timeout, so a retry could fund twice. The error now names the nonce as a reference.

## Ports

Options considered, of which only the last was built:

- Bind port 0, close it and pass the number on. It is in the ephemeral range, so an outgoing
  connection can take it before the replica starts, or while a killed replica is down.
- Probe a random port below that range. Two test processes can still choose the same one while its
  replica is down.
- Do that, and hold a UDP socket with the same number. It excludes other users of this scheme, leaves
  the TCP port free, and disappears with its process.

## Children of a killed parent

`PR_SET_PDEATHSIG` exists only on Linux. A child that watches a pipe cannot react while a fault test
has it stopped. So children join the process group of a shell that blocks on a pipe from the parent
and kills its own group at end of file. The shell ignores SIGHUP, which the kernel sends to an
orphaned group that has a stopped member. A test kills the parent while one child is stopped.

## What the tests found

- The replica accepted a chunked body of one byte more than its limit. It passed the limit plus one
  to aiohttp, for which zero means unlimited, and did not check the length afterwards.
- The test with a real contributor took 69 s. Test networks have a lease of 120 s, so that no timeout
  fires under load, and the poll interval is at least a quarter of the lease. The first poll of a new
  ticket preceded the draw, so the contributor waited a whole interval even with an empty queue. That
  test now uses a lease of 8 s.
- Twelve single-line faults were inserted in the ledger, one at a time: for example paying 1 ms early,
  ignoring open challenges, and skipping the replay check. The directed tests in `tests/ledger/`
  caught all twelve, without the random histories.
