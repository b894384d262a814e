# Keeping stored data readable

## Problem

A ledger, its blobs and its keys must open in every later release. A version number says which format a
file has, but does not notice when code changes that format by accident. The largest risk is not a file
layout. The log stores commands, each replica computes the events, and an entry's hash covers them. So a
changed fee or a reworded refusal changes every later hash at the next full replay, without any error, and
all signed heads and exports then describe another chain.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Texts in hashed events | Keep them, and pin them with stored ledgers | Dropping the refusal's message from its event. About 40 refusals have one, but the explanations of outcomes are computed too, and receipts need them. It would have removed only a part of the risk. |
| The stored network | Real contributors and a real validator on the tiny task | The scripted ones: smaller, but without a calibration, a state directory or a streamed turn |
| Coverage of the rules | Exports of the ledger tests' histories, one for each new kind of event text | The network's ledger alone, which has few of the commands and no refusal |
| The container | One archive of 1.3 MB, extracted for each test | Plain files: git drops the keys' modes, and opening a database changes it |
| Ports | The test replaces them in the configurations and invites | The stored ones, which may be in use. The ledger's addresses apply only to replacements, so they can stay. |

The network is stored with an open challenge and no running validator. The first attempt stored a turn
inside its window, which the restarted replicas could pay before the test had compared the balances.

## Can it fail?

| Planted change | Detected by |
|---|---|
| A reworded refusal | The replay of the ledgers |
| Two constants of the codec | The export of each version |
| Another name for the blob directory | The restore of the backup |
| Another name for the file of used examples | The next turn |
| The pay median over 16 turns instead of 32 | **Nothing at first:** no test's history was long enough. The archive now has one of 100 turns, and the replay fails. |

The replay runs 97% of the lines in `ledger/rules/`. The archive has no photo pack, custom task or
replaced member's directory, and one small model does not reach every branch of the codec. The weights
tests pin that format with fixed bytes.
