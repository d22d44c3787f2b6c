# A flat battery entered its reserve before the others had caught up

**How it showed.** With real meters, `brief` seed 8320182 was unfair for 2 s on a planned rise, with every controller at the same ratio.

**Cause.** No command can hurry vars into their rating, so outputs trail by 0.05 as the ratio nears 1. A nearly empty battery's reserve is twenty times its headroom, so its first watts there count as a whole ratio of 1.

**Fix.** The pace heads 0.015 beyond the corner, and not 0.03, so it arrives about a second later. That mended 2 of the 32 broken seeds among 800, and changed none of their spells.

**The other 30**, by their traces or first breach:

| cause | seeds |
|---|---|
| a conflict between opposed branches | 8 |
| a silent zone let go and pushed again ([mended](lone-batteries-hold-back.md#a-second-look-at-200-staged-restorations-and-150-silences)), besides one of those | 2 |
| a cloud ends in a quick sag with no shock, as when roofs' vars fade, and a claim on the present is unfair | 3 |
| "too often silent" | 3 |
| a wide zone is unfair or late just at its deadline, and others that were not traced | 14 |

A roof could foresee its fading from its own sun, as it foresees a brightening. That was not tried.
