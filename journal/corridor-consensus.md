# Corridor consensus: the successor to `schedule`

**Problem.** Under the mended audit `schedule` broke a promise in 25 of campaign seeds 0 to 199. It took any repeated reading for a stuck sensor, so a
meter with 0.1 V steps blinded it. When a cloud cleared its ratio rose. And each fix broke another seed, because its three ranks of bounds, its
rescue steps and its leaning in a conflict were special cases on top of each other.

The figures below come from the work, on a busy machine, mostly one run each. Seeds 0 to 299 were used for development. The counts on fresh
seeds are in `docs/campaign.md`.

## Ideas tried

| idea | what happened |
|---|---|
| **A corridor.** Each side says what it needs, and a negative need says what it can bear. Two needs a side (guard, limit). One pure function picks the ratio. | Kept. Conflicts stop being a mode: crossing guards share, and crossing limits give the ratio nearest 0, which is also the no-harm rule. |
| **Learn the swing** from the plan's own bends, in place of trusting commissioning (b25f243) | Seeds 0 to 299: 24 broken with it, 23 without. Others' unplanned moves corrupted it to 2.1 times the truth. Removed in e933d2d. |
| **Fair rescue steps**, as in `schedule`: move near instants by amounts inside the fairness tolerance | Several lanes' steps stack, and the sum is unfair. Removed in 155e036. |
| **Standing bounds**: every bus always says what it can bear | No gain in the count. A bus now speaks only when the plan comes within 0.25 of what it can bear. |
| **A guard that grows with the weather's unrest** (3aed276) | Worse on J1: 760 to 951 kvarh, and 4,902 customer-seconds. Removed. |
| **An integrating droop** that starts at the pace that is safe for all at once, and quickens while that is futile | Kept, for both droop and fallback. A lane cannot tell whether it pushes alone or with 3,000, which changes its effect a hundredfold. No fixed curve suits both. |
| **Model the inverter**: learn the meter's step and poll, hurry a slow inverter, check that the vars follow | Kept, and shared by every rule. With 0.1 V steps, a poll a second, 0.5 s dead and 2.2 s of lag, noon's longest spell is 4.3 s. |

The count on seeds 0 to 199 went 43, 34, 35, 30, 26, 20. The first version was much worse than the rule that it was to replace.

## What each part buys

ABLATION

## Wrong guesses

- **That the swing's error was the main cause of failures.** Many failing seeds had `low-swing` or `high-swing`, so learning it looked certain to help.
  It did not. What helped was to ask for 1.6 times a shortfall and give back only 56% of the slack.
- **That a need no longer wanted should be withdrawn at once.** Unrestricted, withdrawals on the 8500 reset the zone over and over. Now only a need that keeps the other side out
  of band, or spills solar, is withdrawn.
- **That withdrawing a spill was safe.** Ten devices with half the true swing and 2 s of lag banged between -1.025 and -2 every 9 s for ever. The overshoot looked like slack, the
  withdrawal gave back twice what it thought, and the result looked like a shock. Three fixes were tried. A higher threshold alone changed nothing. Keeping a share of the slack cured one seed of two.
  That and only one withdrawal in 24 s cured both.
- **That a narrow hold band was harmless in fallback.** A whole zone spilling alone rang with a period of 3 s. Letting go more slowly made it ring for ever, and scaling the pace by the reserve's swing
  did little. A band twice as wide ended it.
- **That a lane alone should always allow for its unmetered buses.** An idle zone is silent for 11 s at a time, so lanes began their fallback in a calm cloud: 58 to 668 unfair group-ticks in four of four seeds.
  The campaign's count did not show it. The reference scenarios did, just before it would have landed.

## What was missed, and why

| target | reached |
|---|---|
| 1% of the campaign | See `docs/campaign.md`. The failures are a long tail: radios that turn slow in mid-run, opposed branches with blind buses, and reversals faster than the zone can cross. |
| half the lines and numbers | The rule's folder has about 1,350 lines against `schedule`'s 1,170, both beside shared parts. It has 93 named constants. The core is smaller; regulators and real meters took more than that saved. |
| `short` within 3 s | 8.6 s. The spell is the patience that keeps a slow drift fair. Shortening it trades a promise for a target. |
| effort within 2 and 1.25 of the least | 2.6 and 1.46. The guard is the cost; the table above shows what happens without it. |
| seed 2011 | It still fails. The audit finds no dispatch on the ratio table that fixes its conflict, only one off the table that beats the noise margin by 0.00001 pu. |

Seeds 138, 246 and 247, which `schedule` had been mended for, fail under `corridor`. They are expected failures in `tests/control/test_campaign_seeds.py`.
