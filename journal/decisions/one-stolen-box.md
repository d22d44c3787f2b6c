# One stolen box is one box

## Problem
Every host and box held the fleet's key and the operator's token, and the API was plain HTTP. A box hangs on a garage wall.

## Keys on the links
| option | |
|---|---|
| Keys for each pair, written by `prepare` | A new home would restart its neighbors. Not built. |
| A signature on each datagram | One check of a badge and one X25519 take 0.12 ms, against 5 µs for a datagram in a train. |
| DTLS | `ssl` has none. |
| **A signed badge for each machine, X25519 once for a pair, and the datagram's BLAKE2b as it was** | One more round trip at a start. |

`benchmarks/key_costs.py`, on a shared machine: a datagram costs 5.3 µs at both ends with one key and 5.2 µs with own keys in a train of 2,850 rows, and 32.0 and 34.3 µs alone.

## Frames on a shared channel
A tag that 78 hearers can check is one that each of them can forge. `benchmarks/channel_signatures.py 8801`, with real meters on `fsk150`, 20 bytes of header and tag against 76 with Ed25519:

| | median load | worst place | worst second | longest spell, s | fair after, s |
|---|---|---|---|---|---|
| `noon`, tag | 7% | 22% | 56% | 3.4 | 10.4 |
| signature | 11% | 28% | 75% | 3.4 | 12.1 |
| `big-zone`, tag | 6% | 10% | 62% | 3.6 | 8.7 |
| signature | 9% | 16% | 99% | 3.6 | 8.6 |

Every promise held in those four runs, one seed each, and signatures would be far simpler. But they take half as much air again for good, and buy little: a frame passes on what
the zone believes, so a box can tell the same lies in its own name. So frames keep one shared key, and that is the one secret with which a box can use another's name.
Letters change records, so they carry a tag for each neighbor that they are for: an answer is as long as before, and a call 8 bytes longer for each neighbor.

`fairvolt pilot noon --channel fsk150`, 32 real agents, once each on a shared machine: 7.0% of the air at the median radio and 8.1% at the worst before this change, and 6.6% and 7.7% after it. So frames
cost nothing more, and the longer calls are lost in the noise. One box before and two after could not store their probe, and were not engaged.

The frame key must then change at each revocation. A key tree in the fact (RFC 2627) needs 24 log2(N) bytes for each revoked box, so a zone of 4,000 would fill a fact with about ten.
Instead the operator gives it to the boxes that answer, and neighbors wrap it for the rest. Only a box that has the matching revocations passes it on, or one that had just woken would hand it to the thief.
Boxes send under the old key for 10 s and take it for 30 s, so nobody is deaf meanwhile. TESLA was not built: it delays each frame, and would be cryptography of our own.

## Revocations
One fact for all zones, with the least serial number that counts for machines, for people, and for each exception. A fact for each holder merges without any care, but a rotation would make thousands.
Serial numbers are the operator's clock, so a folder from a backup issues none twice. The commands first merge what the machines hold, and again with each answer.
A grid process has no controller to hold a fact, so introductions carry it too. That also tells a host that was down before it says anything.

## Rotation and old disks
A machine restored from before a rotation is exactly a thief with an old copy. So a rotation either voids nothing or locks such a machine out.
I first planned to derive working keys from a lasting one, which every old disk survives, and which heals no leak. Now the new credential goes into both the data and the machine's file, so
either may be lost or old; if both are, `reissue --send` is the operator's word that it is no thief. Sealing new keys into a fact for absent boxes would let the thief read them, so those keep theirs until the command is repeated.

At first a machine forgot a link's key as soon as either end was renewed. Over 28 rotations in one `run noon:1200` on six hosts, 1,981 datagrams that were under way were refused, and 1.1% of commands were late.
Now the earlier keys are taken until the next revocations come. Over 29 rotations none was refused and none was late. Both runs kept every promise, and a rotation took 1.5 s.

## Tokens
A box that holds only a token's hash still sees the token at the next `status --all`. So a token is a signing key, and the commands send a signature for one machine and one credential.
Client certificates would do the same, but break every script that sends a bearer token.

Wrong guess: I took a TLS handshake for 1 ms. With OpenSSL 3.0 a first call, with its context, costs 8.1 ms at both ends against 0.9 ms for plain HTTP. Connections are therefore kept, and a later call costs 0.5 ms.

## Two folders
A test's drills with two operators found three ways to lose a revocation or a machine. Each now has a test in `keys/test_two_folders.py`.

- **A rotation undid an acknowledged revocation.** Its serial number was known only to its own folder, so a revocation from another, in the same second or on a slower clock, did not cover it, and the thief got a
  credential that counted. Now a rotation first spreads the version that will be its serial. It thus sees any revocation that came before, and one that comes after sees it, and raises itself.
- **A rotation shut out a replacement** that the other folder had issued, since its own file still showed that machine as revoked. One that answers with a credential that counts is now current.
- **A rotation shut out a host that the other folder had added.** The handover then began, and no host commanded while they waited for it. Machines now name the numbers that they know of, and a folder that lacks one rotates nothing.

A command whose token was rotated out between two attempts said "refused", which means that nothing changed. It now says "not acknowledged".

The boxes that `fsk150` did not engage had nothing to do with keys. Eight probes began at once, each store of a record takes a turn on the channel, and a probe gave its save 10 s; the logs show saves of 9 s that passed
beside the two that failed. A probe now waits for as long as a turn of every radio in range takes.

## Left open
The registry trusts holders not to lie. A tag by a record's owner would stop false records, but a record's summary has no room for one, and a false word that a box was replaced would still stop it.
