# The commands, and the forgetting of limits, ignored leaps

**Found by** outside testing: `cells/leap-lets-later-limit-erase-running-one`; and a tester.

**How it showed.** After a leap of a cell's clock, any later limit erased a running one. `orders` listed a pause with 34 s left as having no end, and refused its repeat as ended.

**Cause.** Only the controllers' timers knew of leaps.

**Fix.** Hosts tell the leaps of a zone, and one `ZoneClock` times orders for whatever dates, lists or ends them. A limit that follows a leap carries a shift, by which it ranks as if there had been none. See `decisions/forgetting-limits.md`.

**Test.** `orders/test_order_times.py`, and the model in `orders/limit_model.py`.
