# Mirrors and the archive

## Problem

A newcomer downloads 800 MB of weights and up to 15 deltas of 56 MB, all over the replicas' links. Old
versions fill their disks by 108 GB a day.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How clients read | Plain HTTP, with the paths of a replica's routes, so that any cache works | An S3 library in every client and credentials on every replica, for public files |
| Who writes | An anonymous client, which cannot obtain a private blob. The [archiver](archive-policy.md) is one. | The leader: one more filter to get right, a secret on every replica, and a handover at each election |
| Library | obstore: one wheel of 5.6 MB, asynchronous, typed, with multipart uploads and directories | boto3 is synchronous, and has no directory backend. |
| Key of full weights | Version and hash | The version alone: a restored ledger reuses numbers, and a cache would serve the old file for ever. |
| Where the list is | In the ledger | In the invite, which cannot change; in each replica's file, which can differ |
| Who asks a mirror | A client without weights in memory | Everyone: a pipeline member needs a version before a mirror has it, and validators' hashes are private. |
| A slow mirror | A minimum rate per chunk; the next source resumes | Racing mirror and replica, which brings back the traffic |

Resuming has a trap: a mirror sends a wrong prefix slowly, the next one completes the file, and the hash
accuses the honest one. A source is therefore skipped only for a file that it sent from the first byte.

## The archive

Verifying the archive through its public URL is not enough. If that URL is a cache in front of the
replicas, every hash matches, the replicas delete their copies, and the versions disappear when the cache
expires. The command reads each object back from the store itself, and proves with a random object that
the URL serves that store. The ledger refuses a step that leaves a gap or changes the URL without a full check.

The versions that remain need the weights at the boundary. Making those a named blob would give them the
full guarantee of consensus, but the log would stop while 800 MB are replicated. Each replica derives them
instead, deletes nothing until it has verified them, and repairs them from the archive or a peer. The
remaining weakness: an empty replica votes before it has this checkpoint. Losing it takes the archive and
every other replica's copy.

## Measurements

MinIO on loopback, on a shared machine with a load of 25 to 35 on 32 cores.

| | Result |
|---|---|
| 800 MB with `curl`, unverified: the roofline | 1.8, 1.9, 2.1 s |
| The same through the client, with the hash | 5.1, 4.6, 5.2 s |
| Upload of 800 MB, and reading it back | 1.7 s and 2.8 s |
| Archiving 256 small versions from three replicas | 8.0 s; each then had 46 of its 301 blobs |
| An empty replica afterwards, until it serves | 2.1 s |
| Archived version 127 through a replica | 0.8 s, against 0.04 s at most from its own disk |

The client reaches 39% of `curl`, or 1.3 Gbit/s, which is 13 times a home link, so I left it.

The real server found one fault that the directory did not: given any client option, obstore ignores
`AWS_ALLOW_HTTP`. No real HTTP cache was tested.

A replica runs one rebuild at a time. A silent archive occupies it for 10 s per request, within the quota
for rebuilds, and the snapshot for newcomers waits behind one such request.
