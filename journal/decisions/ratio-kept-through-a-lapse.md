# A controller keeps its group's ratio from 2 to 4 s into a silence (open)

**How it shows.** Promise 5 has it aim by its own voltage after 2 s. Until 4 s it only drops a ratio that pushes its bus away from 1.0 pu. The audit does not see this.

**Cause.** A lossy radio has such lapses all the time, and a device that left its group in each would be unfair.

**Tried.** To follow the curve from 2 s on. Two silent zones of `tests/control/test_silence.py` were then out of band too often, one of them newly oscillated, and the test of a wider band in `test_zones.py` failed. It was not kept.

**Test.** `test_a_controller_goes_by_its_own_voltage_from_2_s_into_a_silence` in `tests/control/test_silence.py`.

## A second attempt

That attempt dropped a spill in one step at 2 s, since only at 4 s does a spill become a push that eases by its bus's slack. And an idle zone, which is quiet until it is asked, began to twitch.

| from 2 s on | new failures in the four files on silences and zones |
|---|---|
| the curve, for all | 7 |
| the whole fallback, pushes and spills too | 4 |
| the curve, for a lane with vars and no push ([patch](ratio-kept-through-a-lapse.patch)) | 0 |

The last passes the test above, and changed no verdict in 60 `brief` and 45 `hardware` seeds. But in the whole suite it failed six tests. Among them, three zones became unfair, one was too often silent (0.19%), and one test pins the lapse itself.
They were not traced. It was undone, since lapses are far more common than outages. Next, try to have it rejoin at the ramp limit, and to ask sooner on a slow channel.
