# What a member regulator falls back to

**Problem.** A regulator whose controller died went back to its own settings. The IEEE 8500's, 125 and 126.5 V, hold customers out of band at noon:
spells of 17 to 104 s, and a zone that gave up fairness. Holding the last position instead would leave it blind through an evening peak.

The 8500's noon step, one seed, with controllers dead from just before it. The first two rows are under the rule of b27fd7b.

| its own control is left with | one of three regulators dead | all three at the substation |
|---|---|---|
| its own settings | 7.6 to 23 s; unfair in 1 | 104 s, unfair |
| a band that spans what noon and the peak want, so that it mostly stays put | 3.8 to 6.3 s; unfair in 3 | 6.4 s, unfair |
| line drop compensation that centres its section | 2.4 to 10 s; unfair in 1 | 3.1 s, harm |
| **the same, with a delay of 5 s** | 2.4 to 5.4 s; every promise | 2.6 s, every promise |

I expected staying put to be best, since it fights nobody. But then the zone must carry the section alone, and cannot agree on how within 30 s.
With its own 15 s the regulator's steps landed on top of the zone's answer and took the far end to 0.941 pu. At 5 s it is merely a slow member.

**Why settings fixed at commissioning.** A set-point that the controller leaves as it goes suits the hour in which it died: one from noon leaves the far end near 0.90 pu at the
peak (reckoned, not run). It would also need a new field in commands and in the record. Fixed settings are what a real control offers as a second profile for a lost heartbeat,
and the independent check can hand them to OpenDSS.

Settings that keep every customer in band at six corners of sun, load and vars stay as they are. Few do: 6 of the IEEE 123's 7, and none of the other three public feeders'.
