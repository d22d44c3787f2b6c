# What each mechanism of the rule is worth

The rule had grown to 4,800 lines, and to 6,100 once it was written lane by lane. The aim was 2,500, by deleting what nothing misses. **Nothing could be deleted: each of 32 mechanisms is missed by some case.**

## Method

`benchmarks/ablation.py` switches one off and runs 160 fresh seeds from 810001, paired with the whole rule: 80 each of `balanced` and `hardware` without the largest zones, or for the last eight rows
80 each of the two families on feeders. The whole rule broke a promise in 6 and in 20 of those. Spells, sun and messages are sums over the runs.
Where no seed broke, we ran the tests of control and of members without that mechanism. Where none of those failed, we aimed at the case that it was made for; (*) marks those that have had a test since.

| without | runs changed | newly broken, mended | spells | sun spilled | messages | what else misses it |
|---|---|---|---|---|---|---|
| doubt | 118 | 2, 0 | +29.5% | +3.8% | +2.4% |  |
| shared jumps | 62 | 30, 1 | +317.9% | -63.6% | +6.5% |  |
| wards | 121 | 0, 0 | +2.9% | -14.2% | -6.1% | a dead third, no curves: late |
| vouching | 93 | 0, 0 | +1.2% | +1.6% | +30.0% | (its job is the messages) |
| raises | 0 | 0, 0 | +0.0% | +0.0% | +0.0% | a raised roof whose host dies: late |
| split margins | 20 | 0, 0 | +1.7% | -14.4% | +0.3% | 450015: harm |
| needless spills | 5 | 0, 0 | +0.0% | +0.9% | +0.0% | a large zone with an underrated swing: unfair |
| lurches | 37 | 0, 1 | +1.5% | -57.7% | +0.0% | roofs reboot as the sun goes: 7.1 s |
| drift | 36 | 0, 0 | +3.7% | +0.0% | +0.3% | 310238: unfair |
| roll call | 6 | 0, 0 | -0.0% | -0.0% | +0.0% | half the radios lost: headroom unspent |
| caps | 9 | 0, 0 | +0.2% | +1.2% | -0.8% | a split that should close: unfair |
| trade | 7 | 2, 0 | +54.9% | -22.6% | -0.2% |  |
| claims for droop | 0 | 0, 0 | +0.0% | +0.0% | +0.0% | a dead third, no curves: 8.7 s |
| overshoot | 122 | 2, 0 | +1.9% | +12.0% | +1.4% |  |
| help for a spent side | 15 | 1, 0 | +29.5% | +32.1% | -0.0% |  |
| foresight | 2 | 0, 0 | +0.5% | -0.0% | -0.0% | 311552: not at the limit |
| taking over a reflex | 3 | 0, 0 | +0.0% | +0.0% | -0.0% | 3 of 20 `blink` seeds: 5.8 to 6.7 s for 4.5 to 4.7 (*) |
| resuming | 6 | 0, 0 | +0.0% | +0.0% | +0.0% | a spill that ends beside own taps: unfair |
| voiding stale needs | 0 | 0, 0 | +0.0% | +0.0% | +0.0% | 3 of 120 seeds with a silence and a reversal (*) |
| objections | 12 | 0, 0 | -1.0% | -14.6% | +0.0% | a hopeless branch: 693.5 bus-seconds for at most 691.6 |
| leases of spills | 4 | 1, 0 | +0.0% | +47.9% | -0.1% |  |
| leaning | 27 | 18, 0 | +332.1% | -12.6% | -0.8% |  |
| reflex | 24 | 0, 1 | +1.5% | -39.5% | +0.2% | roofs reboot as the sun goes: 7.1 s |
| stillness | 3 | 0, 0 | +0.0% | +0.0% | +0.0% | slow roofs in a silence oscillate |
| recalled sun | 1 | 0, 0 | +0.0% | +0.0% | -0.0% | 850008, with patchy clouds and much solar: voltage (*) |
| push beside members | 10 | 1, 0 | +1.2% | +0.3% | +0.1% |  |
| brace | 34 | 1, 1 | +2.8% | -0.1% | +1.5% |  |
| withholding | 39 | 0, 1 | +8.9% | +0.3% | +1.7% | its own test |
| false jumps | 0 | 0, 0 | +0.0% | +0.0% | +0.0% | 495043: harm |
| waiting | 61 | 7, 2 | -11.3% | -1.1% | +1.5% |  |
| bounds on spills | 6 | 0, 0 | +0.2% | +3.4% | -0.0% | an underrated swing beside members: voltage, unfair |
| others' spills | 0 | 0, 0 | +0.0% | +0.0% | +0.0% | the IEEE 34 with a wrong swing spills 69% |

The sun's column rests on the few runs that spill at all.

## What we learned

- **Random seeds are a poor judge of rare mechanisms.** 22 of the 32 broke no seed, and five changed not one run. Our guess was that half a dozen of those could go.
  Five also passed all 739 tests that we ran, and each then failed on the case that it was made for. Two of those had a test after all, among the expected failures that we had left out.
- **Three carry most of the weight:** telling a shared jump from a sensor's, leaning in a conflict, and waiting for the plan beside own taps.
- **Speed after a jump is paid for in sun.** Without lurches these seeds spill 58% less, and without the reflex 40% less, with spells only 1.5% longer. Both are needed for the 5 s when roofs reboot. To make them spare the high side is the next thing to try.
- **The weakest case is that of objections:** without them one test misses its bound by 0.3%, and these seeds spill 15% less.
- Not switched off, since the rule is none without them: planned and pressing claims, the merge, droop and the curve. Nor were the recharge, the sun's news, the sway, and the yielding to own taps.
