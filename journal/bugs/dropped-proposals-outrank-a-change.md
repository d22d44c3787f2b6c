# A dropped proposal outranked an acknowledged change

A start on empty data takes the newest copy of each record. That is sound only if every version above an acknowledged one was built on it. Two ways to break that were found by reading, and then reproduced in `tests/cluster/test_grid_waits.py`.

| how it showed | cause | fix |
|---|---|---|
| A cut and then another change each reached one holder. The shared disk was lost while the latter's holder was away, and a repeat of the cut was acknowledged. The disk was lost again, and the other change replaced the cut. | The revived cut kept its version, 1002. The other had 1003. | A record from an earlier block of epochs is stored and committed again under a new version before it acknowledges or refuses a repeat. Every start that may revive a proposal skips to a later block. |
| Half of the hosts proposed a raise under `--give-up`, and their shared disk was restored. The others acknowledged a cut. All met, the shared disk was lost, and the raise replaced the cut. | The raise was of epoch 902, which no later quorum had heard of. The cut was of epoch 101. | In a remnant's epoch nothing is proposed until a quorum has reserved that epoch. A host asks that as it asks for a witness, by the epoch's version 0. |

**Cost.** After a power cut, the first repeat of an applied request takes one more commit, and answers with a higher version. In a remnant, a device's first change used to take effect while its answer stayed "try again"; now it does not take effect. Devices that had been changed before already waited.

**Options that lost.** A new version after every restart of a controller failed 23 tests that count commits, and a plain restart revives nothing. To ignore copies from a later block than the tally's fails as soon as a sibling's change raises the tally. To renew only what the controller had to fetch fails at its next crash, and when its own old disk has the proposal.

**Wrong guess.** That a new version would mend both. The second cut is acknowledged in the epoch that made it.

**A second reading** took each defense out in turn, and every one failed a test but `_gone_back`: the acknowledged repeat now has a new version, and no longer needs it. It still keeps a revived proposal in force that nobody has repeated, but that commands and `status` have shown. `test_so_does_one_that_was_only_put_in_force` fails without it.
