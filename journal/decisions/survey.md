# A survey of phases

This feature [was taken out](features-taken-out.md) before it was released.

**Problem.** With 5% of its devices on record at the wrong phase, the IEEE 8500 broke voltage in 2 runs of 10. An earlier [watermark](watermark.md) of sine tones never reached main.
The aim was 99% of records right in 10 minutes on J1 and the IEEE 8500, a plain "cannot tell" on a stiff feeder, and no promise broken meanwhile. The [manual](../../docs/survey.md) has the results on fresh seeds.
The figures here are of seeds 1 to 7, with real meters, and mostly with appliances and broken cloud.

## The code

Each zone adds ±1.5% of its vars, at most 0.002 pu, in random bits of two opposite chips of 4 s. The order names the zone's code and the number of codes, so a controller fits only those that sound, and substations reuse them.
Tones had allowed 24 zones in all. A controller keeps one mean for each chip, and fits them when it is asked: by second differences, with three rounds of robust weights. The residual gives an error that the command can trust.

- **The window of a chip** begins one response later. On J1 the gain over its error was 14.6, 17.1, 15.2 and 11.9 at about 1.75, 2.25, 2.75 and 3.25 s. I had first added half a poll.
- **It fades before the vars run out,** since the table allows no less there. So a zone in its reserve sends nothing. The tones had gone on in kW, which curtails sun for a survey.
- **Chips turn over 2 s.** That halves the spread between inverters that poll a second apart. It made no difference that 100 seeds could show: with steps, 6 promises newly broke and 9 mended in 159 `feeders` runs; with turns, 5 and 2 in 96.
- **No box changes its own zone.** An earlier trial did so, which needs new links and settings, and a way to tell the tables.

## Who is on which wires

| way | result |
|---|---|
| the nearest neighbors' gains in each zone, with silence as one more rival | 40 to 70% of J1 undecided: silence is never far enough off |
| those neighbors chosen by their loudest code | 196 wrongly listed in one run, most likely since J1's four large three-phase plants are heard everywhere, which left phase A few witnesses |
| **neighbors whose mix is typical of their zone, and a free scale from 0.4 to 2.5** | none wrong; about 2% undecided on J1, or less |
| each street's own echo taken off at the strength that was heard, and not at that of the tables | Harrowmere's undecided fell from about 60% to 29% |
| errors shrunk to what neighbors do not share | J1 at its limit went from 51% undecided to 5%, but a swinging IEEE 8500 had 439 wrongly listed. Shared noise follows the regulators' sections, and not the phases. Dropped |
| **the found zone's own code must be three errors loud** | that run's 109 wrong listings, which it had without the row above, went to 0 |

On ckt7 with 22% wrong, 12 of its 133 verdicts were wrong. So a substation with under half decided gets none at all.

## What real processes showed

On 15 agents beside OpenDER inverters, every box had listened for 4 s of 120. A box's clock is about 1.8e9 s, and a delay in single precision had rounded the difference to 128 s. Hosts count from 0, so no simulation showed it.
After the mend, three minutes found the one wrong box and bore out the other 14, two of which only watched.

## What the new tables gain

On the IEEE 8500 with member regulators and no appliances, three minutes left 0 to 2 of 124 to 191 wrong records (seeds 201 to 206). Its noon was unfair in all six runs on the old tables, and kept every promise in all six on the new.
None of the twelve broke voltage.

## Promises

I had expected the code to be harmless, and 5 of 96 `feeders` runs newly broke a promise, where a code of a fiftieth the size broke none. But other luck on the radio turns as many, and the totals are equal.
Those that were read were narrow: a bus at 0.9499 pu for 10 s, a spread of 0.041 at the table's corner, a silent battery that moved by 0.068.

## Left

- A zone that swings or is in its reserve gives no verdict. The scenario `wrong-phases`, with 30% wrong, swings from -1.2 to 1.2, and the survey cannot tell there.
- Devices between two phases, as on the IEEE 123, form small zones whose codes are too faint.
- The rule of a working zone answers part of the code, which weakens it. It could be told what its zone sends.
- The new `bus` is the nearest customer on the right wires. The simulated mistakes put a device at the nearest home of another phase, so they flatter that choice.
