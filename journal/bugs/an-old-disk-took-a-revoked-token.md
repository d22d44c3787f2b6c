# A machine that missed a revocation took the token

**Found by** the outside check of 0a5b6a60, in the manual (S6 of its inventory). Until it heard a peer, such a machine took a revoked token's requests, and a revoked peer's records.

**Cause.** Nothing tells a machine that its disk is old, and it did not ask.

**Fix.** After each start, changes get 503 and records from peers are dropped until enough peers have proved to be alive. A link comes with the peer's revocations.
On a broadcast network those come as a fact, so a neighbor counts once the version of its frame key is no later than our revocations. Orders, key tasks, `release` and facts are never held up.
Nor is a handover, which only brings in what the operator has copied to that machine. It was at first, and a host that started alone could then not be told to move.

**How many peers,** judged by reading. One may be the stolen machine. A majority would stop a host of a large cluster that can still reach its own holders. A timer proves nothing.
So it takes two, or one of under three. Of four machines that meets any three disks. In a larger fleet two peers that were also away can still vouch for each other.

Half of the peers was tried later. It closes the hole for three machines of six, and 47 tests of giving up, keys and missed orders still passed.
But on real processes, a host that restarted with four of six hosts down then refused a switch's state, which it takes now, and by the same rule it would get no record back.
Nor does it close the hole where four of seven missed the revocation. That takes all peers but two, so three dead machines would stop every start. It was not kept.

**Cost.** A box with three or more neighbors that starts while it reaches only one is not that neighbor's witness. A machine that has heard nobody takes no switch state.

**Tests.** `test_a_host_that_missed_a_revocation_…` on real hosts, `test_a_box_takes_no_letter_…` and `test_a_box_that_has_heard_one_of_three_…` in `tests/keys`.
