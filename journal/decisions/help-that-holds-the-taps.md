# What still breaks no harm as built, and four remedies that gained nothing

**Problem.** Of 200 `as-built` seeds from 7700000, without `hours`, 16 break no harm at 12c210f0. The aim is none.

**Decision.** Control stays as it is. [The patch](help-that-holds-the-taps.patch) has the four trials against 12c210f0. The letters in the variable `TRY` switch them on.

## Causes

Each run but the overloads was plotted beside no control, with its ratios and taps. The sorting is model-labelled, from those plots. The last two columns are the same seeds with one thing changed, and count those that still break no harm.

| cause | seeds, less 7700000 | count | with right phases | with advised settings |
|---|---|---|---|---|
| The fleet's help keeps a regulator inside its band, so a step that would do more never comes | 36, 66, 107, 157, 170, 186 | 6 | 3 | 1 |
| An overload, with a PV system on record at the wrong phase | 52, 65, 183, 194 | 4 | 0 | 2 |
| Dead boxes return and take up a ratio that was sized for the survivors, or a restart resets it | 0, 29, 83 | 3 | 2 | 1 |
| Vars set off a tap or a capacitor sooner than no control does | 145, 180 | 2 | 2 | 0 |
| A thin zone with no regulator spills for a bus that does not need it; not traced further | 199 | 1 | 1 | 1 |

Both columns flatter their change, since only failing seeds were run, and any change moves some of those.

In the largest group the promises pull apart. Promise 2 has the zone act within 10 s. That brings the regulator's own voltage back into its band before its delay of 30 s or more has run. Promise 6 then compares the zone with a feeder whose taps did step.
A zone can let them step only by leaving its customers out for that delay.

## Trials

Each ran on those of the 200 seeds that it could change. The counts are before and after, with the same audit.

| trial | seeds | changed | broken | harm | voltage | fairness |
|---|---|---|---|---|---|---|
| C: a zone of up to 0.1 pu of swing, not 0.03, ends its vars after a bridge | 15 | 4 | 14, 14 | 4, 5 | 11, 11 | 9, 10 |
| D: behind a regulator, every spill ends with its bridge | 19 | 9 | 18, 18 | 4, 3 | 13, 15 | 13, 16 |
| B: a box that returns eases into its zone's ratio over 22 s | 55 | 39 | 23, 24 | 9, 9 | 15, 15 | 11, 13 |
| A: behind regulators, a battery's margin goes by its neighbors' sun | 127 | 40 | 56, 55 | 12, 11 | 41, 41 | 28, 27 |
| A on fresh seeds, from 11240000 | 126 | 29 | 44, 44 | 11, 12 | 31, 33 | 18, 18 |

- D mends two of the six that it was meant for, and spills a fifth less. It also adds 17% to the bus-seconds out of band, and voltage comes first.
- B removes the dip in seed 29. In seed 0, where 85% return, the overshoot stayed. A lane cannot tell an old plan from one that was made a moment ago, so the trial eased only if the first frame that it heard had a ratio.
- A corrects a real error of the margin, but few zones are led by a battery. It was not tried over hours, and seeds with a box on every inverter were left out.

Only A had gained on the seeds that guided it, so only A was run on fresh ones.

## The IEEE 8500's spell of 1,202 s

From 10 to 14 h with all boxes and seed 6529, every spell of over a minute belongs to one of two customers. In the first 90 minutes they have two thirds of all bus-seconds. The zones have given up, so each device holds only its own bus.

- **`sx2801909c`** has a roof, and `import` warns that the substation's regulator holds it high. Its spill lowers it by 0.0065 pu by the model, which is under the 0.008 pu that counts as lasting. So after a bridge the roof stops spilling until it has earned 30 s at 2.5% of the time. That takes **1,200 s**, which is why the spell was the same in two commits. It ends at 10,219 s. Yet each of its first five tries brought the bus into the band.
- **`sx2823592a`** has no inverter, and rests at 1.050 to 1.056 pu for up to 985 s. The nearest roof spills nearly all of its sun, but that lowers mostly its own service.

With 0.005 pu in place of 0.008, the first customer had no long spell in the first 40 minutes. But the second's grew from 775 to 1,596 s, the bus-seconds rose from about 8,600 to 9,500, and the sun lost from 4.8% to 4.9%. That is one chaotic run, and was not kept.

## Next

- A bridge could go by what its last try did to the bus, and not by the model. In a zone that has given up, one roof's spill does not move the regulator, so the 0.008 pu has no reason there.
- A zone that knew the regulator's voltage could hold its customers by a spill while it leaves that voltage out of its band for one delay. That needs a box at the regulator, which could as well make it a member.
