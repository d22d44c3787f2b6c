# Member taps went on down for a peak that was long past

**How it showed.** The independent check found it, in `run` on busy cores: 16 s after the host of the IEEE 8500's first regulator woke from a freeze in a noon step, a customer was pushed to 0.940 pu.

**In virtual time.** The freeze alone gave 0.947 pu at worst, and skipped ticks added nothing. With 14% of the ticks skipped, every command a tick late and hops of 120 to 550 ms, the worst of 16 runs was 0.9401 pu.

**Wrong guess.** That a woken host reported old measurements as new. Its inbox drops those.

| cause | fix |
|---|---|
| A woken regulator voids a high entry that it cannot correct. That also made it forget the section's low entry, until news came back 10 s later. | One side of a section below counts without the other. |
| It covered for a section below that was "out for 3 s". That was one reading from the shock's first second, which stands for a crossing of up to 12 s. | It waits for about a crossing. |
| It took a far section's low entry for the present, although that section's own regulator had since stepped down by 0.03 pu. | It allows for the steps that the other entry must have called for, at the taps' pace. |

| eight runs each | lowest voltage: worst and mean, pu | operations | unfair within reach |
|---|---|---|---|
| mostly with late hosts, chosen for being bad before | 0.9401 and 0.9465 -> 0.9456 and 0.9509 | 75 -> 68 | 4 -> 5 |
| the freeze alone, seeds 1 to 8 | 0.9468 and 0.9547 -> 0.9474 and 0.9567 | 60 -> 59 | 0 -> 1 |

**Cost.** The first fix made one of the four runs with [unequal legs](unequal-legs.md) worse: fleet 7's cloud is out for 6.3 s in place of 3.0 s, and falls to 0.929 pu in place of 0.948. It still breaks only fairness, and was not traced.
Without that fix the frozen host gives 0.9405 pu again, so it stays. Fleet 8's noon went from 9.8 to 8.0 s.

**Still open.** The zone's plan for the shock lands on top of the taps, so a bus can still touch its lower limit 25 s after the step. Its claim then crosses too late for fairness. The drill itself was not run again.

**Test.** `members/test_frozen_host.py`.

**What failed.**
- Allowing for unheard steps in every section. On narrow feeders it held up urgent steps: 830111 was out for 11.2 s, and for 6.3 s without. It now applies beyond 8 s of crossing.
- Renewing an entry whose fall a drift has since hidden, and not waiting for those above after their second step. With the first fix, both gained 0.003 pu. The first made a noon with unequal legs do harm. Neither was kept.
