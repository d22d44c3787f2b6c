# Fallback hunts in ripple

**Seen.** Hunting by 0.18 was kept beside a ripple of 0.0008 pu, and a silent device of the default rule moved by 0.41 after its neighbors.

**Cause.** A ratio was allowed 0.2 for each 0.001 pu that anything else moved its voltage. The promise has no such allowance.

**Fix.** It is gone. Three moves are left, because no design can avoid them in steady weather. When neighbors let go, a silent device's bus leaves the band, and promise 2 wants it back in 10 s. When they take its bus past 1.0 pu, promise 5 itself forbids its push. When they make its spill needless, promise 6 ends it. Each is excused one way only, and as far as needed (`audit/forced_moves.py`), so the way back of any hunting counts. A controller that holds still unless forced meets this. A first version held the bus's worst moment of a second against the move of the whole second, and so excused a step that nothing needed.

**Test.** `test_a_device_may_take_over_...`, `test_hunting_at_the_edge_...`, the two `test_a_silent_device_...`, and the label "a ripple".
