# Two faults of the new limits

**Found by** a tester, in the change of `decisions/forgetting-limits.md`.

**How it showed.** One limit from a laptop that was an hour behind made the next limit erase all that ended within the hour. And boxes on 0.4.0 dropped a standing limit at the first sweep.

**Cause.** The laptop took the held limits' dates for wrong, and signed a shift of an hour, which later givers kept. A sweep named a limit only by its true id, and 0.4.0 reads another.

**Fix.** A date is wrong only if it is ahead of the zone's clocks too. A timed limit from a clock that is a minute behind is refused, and machines refuse a shift that no held limit calls for. Sweeps and resumes know both ids.

**Test.** `orders/test_order_times.py` and `orders/test_released_limits.py`.
