# Three attempts on what a thief can still do

The outside check of 0a5b6a60 found these, as S1 and S2 of its inventory. Each attempt was a small prototype, run in virtual time. None was kept.

## A host's false switch state
**Tried:** hosts note who told them, and recount at a revocation, [as boxes do](../bugs/a-false-switch-state-outlasted-its-box.md). The lie ended. So did a true state that the operator had told through that host.

No rule at the hearer can do both: the two letters are the same, byte for byte, as `tests/keys/test_false_switches.py` asserts. A drained host is revoked as a matter of course, so the loss would need no theft.
Only a signature from the state's source would tell them apart. A switch's radio has no key, and a controller's own finding would have the thief's.

## A host's false record
A host that has lost its disk takes the first copy of the version that its inverter names. A thief's copy undid a cut to a half, which `tests/keys/test_open_holes.py` now pins.

**Tried:** two hosts must give the same bytes. Of three hosts, the device then had no record within the test's 10 s, since the two copies differ. And 3 tests in `tests/durable` failed, among them one in which a record outlasts further lost disks.

**Not built:** [a box's seal](../bugs/a-stolen-box-forged-a-record.md). A device changes hosts in a handover, so its key would have to follow it and be kept from its former host. A host with an empty disk also cannot know whether a version was ever sealed.

## A box that stops its neighbor
**Tried:** a box believes in a successor only if two witnesses show its record. The thief either plants one later record on its disk, or keeps naming ever later versions for 60 s.

| boxes | outlasts one lie, before and after | seconds with a current record under the lasting lie, before and after |
|---|---|---|
| 3 | no, no | 0, 0 |
| 4 | yes, yes | 0, 0 |
| 6 | yes, yes | 1, 1 |

It gained nothing. With two witnesses, a majority is both. With more, any refusal makes the box claim again. To pass over one would let a replaced box drive on, since two majorities may share just one witness.
To tell the two apart, majorities would have to share an honest witness, which takes at least four neighbors and another protocol.
