# A GEN24 stayed past its cut all day

**Found** by the outside check of 0a5b6a60, as U8. One that gave 12% over its limit read 2.65 kW under a cut to 2.5.

**Cause.** [Its limit](edges-for-a-trim.md) left room of 5% of the cut, but an excess of 5% of the kVA was put down to the meter and left.

**Fix.** The room is 5% of the kVA, so a meter's error shows no excess. Any steady excess then earns one lower limit, also below a Fronius's 10% floor.

**Cost.** 2.21 kW for 2.36 at a cut of 5 kW to half.

**Impossible.** Each new limit still frees it for a moment, as that entry shows.

**Test.** `tests/agent/test_kept_limit.py`. It had pinned the excess that was left, and the smaller room.
