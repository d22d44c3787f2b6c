# A trim freed a GEN24 from its cut

**How it showed.** Two tests of the agents ran real agents on model GEN24s. With one cut to 2.5 kW and a meter 1.5% high, a roof gave 4.5 kW for 14 to 29 s, and later lost a quarter of its allowed kW.
A cut that ended a curtailment got one more edge on 9 of 12 roofs, 12 to 30 s after its acknowledgment.

**Cause.** Such a roof takes a limit only between an off and an on, which frees it. The trim for a meter moved the limit with the vars, took each leap for a meter's error, and gave that back later. Each move was an edge.

**Fix.** `kept_limit.py` sets that roof's limit, and `trim.py` only its vars. The limit lies 5% lower from the start, which is room for a meter, but not below a Fronius's 10% floor.
A reading that stays past the rating by up to 5% of the kVA may be the meter's fault, and an edge surely passes the cut. So it is reported, in the answer and as a `problem`, and not trimmed.
A steady excess beyond that is real and would last all day, so it gets an edge, and nothing is given back. A cut counts as written only once a reading would show the leap of its last edge.
A first command goes to the kept limit at once, since no limit holds the output that it could ramp from.

**Cost.** 5% of the allowed kW of such a roof while it is cut or listed lower: 2.36 kW for 2.49 at a cut to half. A cut's answer comes a lag and a poll later. An inverter that truly gives 5 to 15% over its limit there stays up to 5% of its kVA past the cut.

**Measured** with those tests. The high meter: no edge after the acknowledgment. The curtailment: none on 8 of 8 roofs. One of those passed its cut all the same, as its command lapsed on an overloaded core.

**A change of the cut itself cannot be mended.** The inverter holds the old limit until its enable goes from 0 to 1, and it has no limit while that is 0. One register holds the enable, so no request can carry both.

| way | why not |
|---|---|
| The value first, then off and on | It halves the gap and does not close it. If the off is then lost, the new limit reads back and is not in force, which is worse. |
| Both requests in one packet | The inverter still serves them in turn, and one public driver needs a second between them. |
| Wait for a cloud | The further cut would not be in force for hours. |
| Disconnect it meanwhile | The agent uses only controls whose revert timer its probe has seen fire. A box that died just then could leave the roof off. |

**Tests.** `tests/agent/test_kept_limit.py`, in virtual time, and the meter that reads high in `test_probe_upsets.py`. The further cut is an expected failure there.
