# The registry's mail on a shared channel

## Problem
Each radio had a budget of its own, 40 messages a second, which knew nothing of how many share the air. A call is answered by up to ten
neighbors, so it takes 50 ms of `fsk150`. Sixty agents that restarted together asked for 316% of the air for a minute. At rest their checks
of copies took 11%, and 21% at a loss of 60%, because each was repeated until every witness had answered.

## Options
| option | |
|---|---|
| An even share for each radio, from the survey | 78 radios get a call every 17 s each. A grant counts for 5 s and a roll call needs answers within 2 s, so a poll would hardly ever be won, and one box alone would wait as long as all. Calculated, not built. |
| Back off on the carrier's busy time | An agent has a UDP socket, and cannot sense a carrier. Mail would also starve wherever the rule alone fills the air. Not built. |
| Keep quiet while a listed neighbor calls | One radio in five to nine still calls at once, at 9% of the air each. Calculated, not built. |
| **One bucket for all in range, drained by each call overheard; then a whole turn** | Below. |

A turn is 12 calls or 5 s. It begins on an exponential timer, so one caller waits about a second, and of a crowd only a few begin. Three
unanswered calls end it: that radio may be deaf to the others' calls too, so it backs off to an even share. No quorum or message changed.
To the protocols, a call that waits is a call that was lost.

## What each step gained
60 agents, `fsk150`, seed 1. Times are the median and the last.

| | all restart, until they may act | all re-rated | load at rest |
|---|---|---|---|
| before | 24, 63 s at 316% | 2.5, 8 s at 194% | 11% |
| turns, all calls alike | 56, 205 s at 29% | 9, 84 s at 25% | 9% |
| and three ranks, with one call for each check | 47, 126 s at 34% | 2.2, 12 s at 38% | 3% |
| and no whole turn for the lower ranks | 48, 122 s at 34% | 2.4, 13 s at 37% | 3% |

With all calls alike, 40% of them were checks by boxes that had already started.

## What did not help
From the third row: turns of 30 calls, 40 and 134 s; a slower timer, 47 and 143 s; repeats after 0.8 s in place of 0.5, 49 and 127 s; six
unanswered calls, 48 and 135 s. A start needs about 19 calls however they are ordered, so only more air shortens it: a budget of 40% gave 32
and 84 s, at a load of 54%. At that load a street loses a third of its frames, and those of the boxes that already act are among them.
A mass start is thus twice as slow as before. Fewer calls would take a change of the protocol, such as a grant that needs no second call.

## Long records
The first version counted each part against the turn, and I had measured only records of one part. An engaged box's has up to 24. A turn then
held one round of it, hearers forgot the parts before the next, and 24 boxes with 14 parts stored nothing in 200 s. The pilot showed it, when 10 of 12
releases were not stored. A turn now counts whole calls. Time until the last of 24 boxes has stored such a record, and has released:

| | stored | released |
|---|---|---|
| a turn counts calls; a part but the last costs 0.15 of one | 70 s at 34% | 113 s at 31% |
| six unanswered rounds in place of three | 62 s at 49% | 116 s at 38% |
| a radio's own budget does not cut a turn short | 62 s at 59% | 108 s at 39% |
| one answer to a round, and not one to each repeated part | 62 s at 43% | 136 s at 30% |
| **a part costs 0.3** | 92 s at 31% | 78 s at 25% |
| a part costs 0.6 | 71 s at 18% | 120 s at 16% |

These are single runs, and only the loads differ by more than chance. At 0.6 a mass restart took 137 s in place of 86.
