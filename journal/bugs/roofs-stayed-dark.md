# Roofs gave 0 W in full sun, after a dawn or an outage during a spill

**How it showed.** Two agents' roofs on a source of 1.053 pu gave nothing at 1.047 pu, with no `problem`.

**Wrong guess.** That the guess of the sun could not rise under a limit. It could not, but letting it rise left both roofs at 0 W.

**Cause.** Under 20% of its rating an OpenDER roof loses its vars, as IEEE 1547 allows. The voltage was 1.047 pu at 0 W, and 1.036 at 1.36 kW. A spill that had once overshot to 0 saw no room to let go.

**Fix.** A roof that is seen to lose its vars spills no further than 20%, if its swings say that the vars are worth more. The guess also grows while the output is at its limit.

Each roof's kW at the end, in virtual time on the street of `tests/agent/test_sunrise.py`, one run each:

| weather, source | neither | growth | the floor | both |
|---|---|---|---|---|
| dawn, 1.053 | 0, 0 | 0, 0 | 2.56, 2.56 | 2.31, 2.31 |
| one roof's sun comes late, 1.048 | 4.43, 3.28 | 3.46, 3.85 | 4.43, 3.28 | 3.46, 3.85 |
| the same, 1.053 | 0, 0 | 0, 0 | 1.60, 1.60 | 2.31, 2.31 |
| steady 70% sun, 1.051 | 0, 0 | 0, 0 | 3.12, 3.12 | 2.77, 2.77 |
| a cloud of a minute, 1.051 | 0, 0 | 0, 0 | 2.91, 2.91 | 2.77, 2.77 |

**Cost.** A guess that has grown past the true sun cost up to 11% of the output here; why the rule then rests lower was not traced. With the late sun at 1.048, the far roof was out of band for 9 s in place of 4.
Growth stays, since without it nothing bounds what a roof with a low guess loses while others keep the spill going. It also mends [the long cloud](shadow-lowers-the-guess.md).

With real agents the roofs give 2.35 kW each after the dawn, and 2.31 after the outage against 2.22 before it.

**Tests.** `tests/agent/test_sunrise.py` and `test_set_points.py`.
