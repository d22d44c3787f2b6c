# A false switch state outlasted the revocation of its box

**Found by** the outside check of 0a5b6a60, S2 of its inventory.

**Cause.** A state did not say who had told it.

**Fix.** Each box notes on its disk from which neighbor it has a state, and the last one that it had at first hand: from the operator, the switch or its own check. Once that neighbor is revoked it calls a recount, in which the latest state at first hand wins, or else the normal one (`facts/hearsay.py`). What an earlier release stored counts as first hand.

| option | why not |
|---|---|
| a signature on each state | about 170 bytes on a fact of 20 |
| the teller's number in the fact | the thief writes another's |
| each box goes back to the state that the lie displaced | with two lies through two neighbors, that is a lie too |
| all boxes recount at every revocation | every true state would flicker at boxes that had it by radio |

**Cost.** One more write for each state. A true state that the thief only passed on can flicker there until a box with the first hand answers, and is lost if none is left.

**Left open.** The lie stays if every box that had it straight from the thief is gone, or has lost its disk. Hosts keep no such notes.

**Tests.** `tests/keys/test_false_switches.py`.
