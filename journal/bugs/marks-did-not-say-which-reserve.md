# A mark did not say which reserve it was of

**Found by** a tester, on real hosts. A timed reserve that ran out during a restart went on binding, unseen, while two hosts were silent: 0.937 pu. And an old disk passed for a current one if it lacked only the renewal of a reserve, so batteries spent that.

**Cause.** [A mark](order-marks.md) had only the level. It was also held against the disk only once, after news may have come, so a host that had just learned of a resume doubted its own good disk.

**Fix.** A mark has a check of the orders that give it. A disk bears it out if its orders gave that mark at any time, as they were at the start or are now. `status` names a limit that is kept in doubt.
To accept any expired reserve of that level, with no check, would have let yesterday's pass for today's.

**Cost.** The 15 bits are full, so in doubt a reserve is rounded up to 2% and not 1%, and a band inward to 0.01 pu and not 0.002.

**Left open.** The check has 31 values, so one such renewal in 31 still passes. An old disk that lacks a resume stays paused until it hears somebody: an inverter with no mark looks the same when the pause came just before the crash.

**Tests.** Two in `tests/orders/test_missed_orders.py`, on a reserve that runs out and on its renewal; `test_a_host_whose_mark_is_borne_out_is_resumed_though_two_others_are_dead`.
