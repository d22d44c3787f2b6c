# A controller kept its group's ratio from 2 to 4 s into a silence (mended, but for Wi-SUN and slow inverters)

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

## A third attempt, which was kept

From 2 s on, a lane heads for its curve, and eases its reserve as its bus has slack. The pace of letting go grows from nothing at 2 s to the full one at 4 s. A lapse of 2.3 s then moves it by under 0.04, which is still fair.
In the test, the device that needs least has moved by 0.05 within 3 s of the cut, or 3.5 s if it spills.

At first, at a steady quarter of the pace, 14 of 1,214 tests failed. Each later version's failures were traced:

| what broke | cause | mend |
|---|---|---|
| Three idle zones twitched. | They are quiet for up to 4 s by design. | A ratio of 0 is nothing to let go of. Droop still acts for a pressed bus. |
| Three runs were "too often silent". | A device is excused until it is back, and it had left by over 0.04. | The growing pace. |
| A zone with deaf devices was unfair. | `FarEnd` asked at 4 s whether the zone had been holding it up, and by then it had let go. | It asks when it begins to let go. |
| A stuck sensor moved an idle zone. | `FarEnd` took that lane's own droop for its zone's help. The old code does so after 4 s. | The zone must have been injecting. |
| A restarted roof moved late. | [Rounding ended its hold](../bugs/rounding-ended-a-hold.md). And from 3.5 s on, it pushed for wards that only seemed dead. | Buses in its care keep it from easing, but start no push before 4 s. |
| Two zones that were silent from their start moved late. | Their pushes were restarted at 2 s. | A lane that pushes, or has never heard its group, goes on as before. |
| A road eased its spill away. | The creep had gathered speed while the pace was held down. | Both wait alike. |
| An ordered band was missed for 336 ticks, not 186, in 5 of 8 draws. | Slow inverters that left their reserve 2 s sooner settled lower. Settling 2 s sooner did not help. | They keep their reserve until 4 s. **Open.** |
| `cloud:2850` on Wi-SUN was unfair. | Two empty openings are a lapse of 3 s, and congestion excuses nothing. With every acting radio asking after one, another device was unfair. | Paced beacons keep the old timing. **Open.** |

In pairs under one audit, with the other changes of that commit: 100 `brief` seeds from 33000000 and 80 `hardware` seeds from 33100000 kept every verdict, and their bus-seconds to 0.02%.
