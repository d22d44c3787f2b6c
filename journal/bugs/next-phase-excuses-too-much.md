# A hold for the next phase was excused where it spared nobody

**How it showed.** A review of [the hold](harm-at-the-limit.md) found a battery at 30% of its limit excused, beside a customer who was out of band anyway, and beside a roof in the dark. At its limit it broke no promise in either.

**Cause.** The audit excused all that `corridor` did. That rule held back for any customer under the band, and in the worst sun, because a battery sees none.

**Fix in the audit.** The customer must be under the band as things are, and within 0.01 pu of it without control. One who is further out must be under the feeder's lowest, which promise 6 also guards.
The sun is one of the last 3 s, or any for a device that is silent or has no roof in its zone.

**Why no stricter.** A step of 0.0099 pu is no shock, and takes a customer who is under the band past promise 6's line before anybody can act. So a design may have to hold right at the edge.
And at the edge itself the duty jumps from holding back to the limit, for a phase with no meter. With the sun known, `corridor` errs there by up to 0.0024 pu either way on EPRI ckt7, and by over 0.003 on the street of the tests, which needs most of the 0.01.

**Fix in control.** Under that audit `corridor` was "not at limit" in 17 of 18 heavy runs on ckt7. Its estimate was off by up to 0.05 pu in the wrong sun.

- Roofs now tell their sun. A frame has no byte to spare, so it rides in a cap that is not set, and `FRAME_VERSION` is 5. A battery that holds back asks anew when its voltage has moved.
- It lets a customer whom it reckons 0.006 pu out of band anyway fall as low as the feeder's lowest. For that it counts on the fleet's help only as fast as that can have arrived.

| ckt7, fleets 800001 to 800015, in 6 heavy weathers | before, by the old audit | after, by the new |
|---|---|---|
| runs that do harm | 0 | 0 |
| "not at limit" | 1 | 1, the same |
| bus-seconds out of band | 381,088 | 380,641 |

**Cost.** A customer who is out of band anyway can now be lower, by up to 0.017 pu there. The feeder's lowest voltage is not. A hold eases 2 s later. Settings from before this change keep the old hold, which the audit now calls "not at limit".

**What failed.** When the sun came out, the battery's own voltage rose before it heard why, so it gave more and did harm. It now goes by its worst estimate of the last 2 s.
I first blamed the step itself, and aimed at 0.003 pu under the band. That is less than the estimate's error, and was "not at limit".

**A false breach on the way.** A battery that had just been freed lost its excuse if noise took it a var under its last output. It now has the promise's 0.02.

One roof's sun was taken for all, which [did harm](another-roofs-sun.md). The table is from before that was mended.

**Tests.** `tests/control/test_next_phase.py`.
