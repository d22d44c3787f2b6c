# Further attempts on what a thief can still do

These follow [the first three](three-attempts-on-a-thief.md). Each was a prototype in virtual time, and none is in the product.

## Signed switch states, and states only from neighbors
A host's false state outlasts its revocation, a true one can go with a revoked box, and with `--broadcast` a box can give a state in another's name.
24 seeds from 640200 of `brief --with transfer` on `fsk150`, with 20 to 2,268 devices. Times are from the first controller that has a state, as the median over seeds.

| | states taken | half have it, s | 95% have it, s | seeds that keep every promise |
|---|---|---|---|---|
| today | 12,776 | 0.3 | 0.8 | 24 |
| the token's badge and signature in the state, 173 bytes more | 12,789 | 1.5 | 5.4 | 24 |
| taken only from neighbors, whose tags could be checked; those tags not counted | 9,212 | 0.5 | 3.1 | 23 |

A signed state needs three letters, which must all arrive. And pushes are drawn by lot among all radios in range, so a controller that ignores strangers often hears none: over a quarter of the states were not taken within the run.

**A second fact with the signature** leaves the state as quick as today. It has 199 bytes, and a recount takes it as first hand. In the harness of `tests/keys/test_false_switches.py`, with hosts keeping notes as boxes do:

| at the revocation | result |
|---|---|
| a signed state, whose only first-hand box has lost its disk | stays; mended |
| a signed state that came through the revoked host | stays |
| an unsigned one from that host | ends, whether it is a lie or a switch's own report |
| a lie that the host sent in the name of another host's device | stays |

So on hosts it would drop true reports of switches, and would not stop a thief, who picks another name. On boxes it gains only where all that were told are gone, which is three by default.
**Next:** have a host check that each letter's sender lies on the host that sent it, and give switches' radios keys. Then the second fact is worth its airtime.

## A neighbor that keeps refusing
One witness answers every question with a later epoch for 60 s. Seconds with a current record, and whether the box is still running:

| | 3 boxes | 4 and 6 boxes | tests of the witness protocol that fail |
|---|---|---|---|
| today | 0, stopped | 0 | |
| a refusal that no other witness backs counts as lost | 0, running | 59 | 9 of 178 |
| the same, from that witness's fourth epoch on | 0, stopped | 56 | none |

I had reasoned that to ignore a message is as safe as to lose it. The failures include a forgotten cut: beside lost or old disks, one honest refusal can be all that is left of a replacement.
The second form passes, and is kept in [a patch](further-attempts-on-a-thief.patch). It is not in the product for two reasons. It narrows that last defense in a way that no model has checked. And the thief can still stop its neighbor outright, by naming a later `--generation` in a greeting.

**Next:** a box can vouch for its own generation, with no operator, by a tag under its `record_key`, which its replacement has too. Neighbors would store and echo that tag. That changes the greetings and `generations.jsonl`; not built. Then model-check the patch.
