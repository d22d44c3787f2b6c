# A few boxes lost all their sun

**How it showed.** With 50 boxes on J1 at noon, their roofs lost 98% of their sun. The run ended with 184 buses out of band, against 80 with no control.

## Causes

1. **The wrong bus was tested.** Commissioning barred a spill only if it could not move the device's *own* bus. A box spills for the unmetered buses in its care. With the taps at rest, the whole zone's spill lowered the boxes' own homes by about 0.006 pu, and those buses by 0.001.
2. **Margins ignored own curves.** Beside IEEE 1547 the boxes spilled for neighbors who were in band.
3. **Even the vars can keep a regulator from a step.** Without control the substation's tap changer steps down by 0.0125 pu. The fleet's help held it just inside its band.

## What each change gains

| J1, 11 to 12 h, real meters, boxes on 30%, the rest on IEEE 1547, `most_spill` 0.1 | bus-seconds | sun lost by the boxes |
|---|---|---|
| IEEE 1547 alone | 2,030 | 0 |
| before | 3,354 | 8.3% |
| margins count on own curves (`commissioning/unboxed.py`) | 899 | 2.6% |
| and a spill is a bridge (`regulators/bridging.py`), with margins for the clipped spill | 1,319 | 0.2% |

| the 50 boxes, 600 s | sun lost |
|---|---|
| before | 98% |
| a bridge of 60 s, then only for a bus that the spill lowers by 0.005 pu | 88%: a few boxes at the far end still ask for their own homes |
| the same, but it must also do that for the middle one of the zone's highest customers | 11% |
| a bridge of 45 s, since the plan takes 15 s more to let go | 5.7% of 900 s |

The bridge is a budget of sun, and not of time, so a small spill that holds the band lasts longer. On 100 `feeders` seeds with own regulators (6510000) no figure changed.

A lane whose own bus a spill does lower spends its bridge only near the full spill. Without that, seed 9500104 stopped asking for a bus that a third of the spill was holding.
Letting such a lane spill for good mended that seed too, but J1 with all boxes then lost 10 to 19% of its sun in three hours of broken cloud, against 0.3 to 2.7%.

## Standing aside

After a futile bridge, a weak zone can end its vars for a while, so that the taps move as they would with no control.

| J1 | never | for 120 s | for 180 s | no control |
|---|---|---|---|---|
| noon, the 50 boxes: buses out at 900 s | 141 | 125 | 32 | 80 |
| noon, 10%, no own curves | 152 | 92 | 91 | 304 |
| an hour of broken cloud, 10%, IEEE 1547: bus-seconds | 1,638 | 2,522 | | 2,030 |
| another such hour | 143 | 244 | | 1,720 |

It is a bet, since a controller sees no taps. It lost in clouds, and on two generated feeders where no tap moved; all of those had own curves, which do more than a neutral command. So only a zone that is weak, cannot hold a noon and has no own curves stands aside.
While it does, it withholds vars from buses that they would bring in, which the audit can report under voltage.

## What remains

- With the 50 boxes the sun is saved and the run ends better than no control, but the audit still finds voltage and no harm broken: the spill ends before the promise's trial of 60 s is over, and buses are at times over 0.01 pu higher than with no control.
- The model decides, with ideal regulators. A spill that holds a bus only because a regulator rests in its dead band ends too, and that bus goes out.
- A zone that has own curves never stands aside. It would have to let go, as a paused one does.
- Some warnings of `validate` [still take inverters with no box for neutral](validate-took-unboxed-inverters-for-neutral.md).
