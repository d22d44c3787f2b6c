# A device that ramped into its retirement was said to oscillate

**How it showed.** The two judges differed on campaign seed 950267. A roof was asked to retire at 22 s, in a silence. The radio healed at 59.3 s, and the roof ramped to neutral and retired before its log showed a frame. The audit said "oscillates".

**Cause.** Under fallback, a request's excuse ran from when it was first sent. Under fairness it could already be used at any time, since nobody knows when a request arrives.

**Fix.** It is still one excuse for each request, but it may wait for a move that gives less.

**What failed.** To let it wait for any move. An earlier test rightly calls a late move away from neutral a breach: no request forces that.
My first fix then left the device unwatched for the whole excuse, and a test had a swing to neutral and back pass under a request that never arrived. A late excuse now covers only the way toward neutral.

**Test.** `test_an_open_request_may_reach_it_late_but_excuses_only_one_move` in `tests/audit/test_fallback.py`.
