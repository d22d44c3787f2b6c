# A device let go of an unmetered bus as a silence ended

**Found by** the campaign, `brief` 9500532. A device that was at its limit for a customer at 0.9486 pu dropped to its zone's stale ratio when it heard again.

**Cause.** What a silent lane did was kept only if its *own* bus was strained, and a lane that hears pushes only for its own bus.

**Fix.** One that was in its reserve for a bus near the limit goes on serving all buses in its care, until the zone has taken its push over (`act/droop.py`).
A zone of two on a channel was also excused for silence too often, on 11 of 60 draws of the radio. It now is on none.

**Tests.** `test_a_device_keeps_pushing_for_an_unmetered_bus_as_a_silence_ends` in `tests/control/test_open_seeds.py`, and `test_a_zone_of_two_keeps_in_touch_on_a_channel` in `test_open_extremes.py`.
