# The relief moved silent devices long after 20 s

**Found by** outside testing: `verdicts/relief-moves-in-silence`.

**How it showed.** 70 to 90 s into a silence, 36 of 45 roofs moved by up to 0.34 of ratio. Promise 5 allows 0.05 after 20 s.

**Cause.** An estimate waits as long as it can before it claims, and then goes by rounds, whether or not anybody hears it.

**Fix.** To keep promises 5 and 6 at once, the vars must go early. From 4 to 9 s into a silence, a device goes over to the bars of its own estimate, which follow only the weather (`relief/solitude.py`). Nothing is lent then, since a loan ends 20 s later. The numbers are in [the decision](../decisions/bars-in-the-plan.md).

**Test.** `test_a_silent_road_holds_still_and_overloads_nothing`. One of its seeds is still an expected failure: a roof that rests at the limit lets go of 0.06, 28 s into the silence.
`test_in_silence_each_holds_back_by_its_own_estimate` had shown its overload by the first 10 s of the run, which are now relieved. It shows it by a run with no relief instead.
