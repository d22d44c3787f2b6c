# Inverters on their own curves

**Problem.** A utility's alternative to fairvolt is IEEE 1547 in each inverter, and it starts with few boxes. The simulator knew only neutral inverters, so "no control" flattered every rule, and a pause held the vars at 0.

## Where the curve acts

| option | outcome |
|---|---|
| Add the curve's output to the command in force | Not built. A controller that takes over must begin near both the set-point and the output. With the two apart it finds no safe command, and an enrollment never commits. |
| **Move the set-point, as a standby curve does** | Taking over from a curve was solved already, the record needs no new column, and a grid that gets no commands is no control. |

An inverter follows its own curves whenever neither a command nor a standby curve governs it. That includes one that takes no standby curve and whose controller is dead.
One that has own curves stays on the grid when it is retired. One without is disconnected as before, so the 16 fingerprints of older scenarios did not change.

Volt-var and volt-watt agree with OpenDER to 0.5% of the rating. Imported InvControls settle within 3 kW and kvar of OpenDSS on farms of 800 and 1,300 kW, in five settings.

## Letting go

| a paused controller | highest voltage on `noon:60`; no control has 1.046 pu |
|---|---|
| ramps to neutral, and lets its command lapse | 1.060, since the curve begins from 0 two seconds later |
| **ends its command at once (`Action.LET_GO`)** | no harm in the audit |

Where vars backfire, they still wind down first.

## The opening

The curves first began at no output. Of 160 `as-built` seeds (6520000, without `hours`), 22 then broke no harm, many in the first two seconds: the curves were quicker than a zone's first plan at a shock that no real feeder has.
With the curves at rest, a real fault showed. A fleet that starts on curves holds them for 5 s, and what it holds becomes the plan only if there is none. A first claim for a later knot counted as one, so the vars ended before that began: 39 bus-seconds on `noon:60`, against none with no control.
With both changes 16 of those seeds break no harm; 8 were mended and 2 are new. The taps still open at rest for neutral inverters, so they move in the first minute, with and without control.

## `most_spill`

It clips the command, as the promise reads, and does not scale the table. The kW that vars displace do not count.

- Margins must use the clipped spill. With the whole one, a lane at a ratio of -2 credited its own meter with ten times its real fall, overrated its neighbors by as much, and so stayed at -2.
- The swing stays the slope at which a spill begins. With the clipped one, 39 of the same 160 seeds broke voltage against 37, and 16 broke no harm either way. The first of those runs also lacked the mend of the opening plan.

## Meters that are off

`meter_error_pu` is a fixed offset, drawn evenly, by which the curves go too. Controllers are not told of it. A zone follows its highest reading, so a large one errs toward safety, and a zone of three boxes can be wrong either way.
The campaign keeps `meter-error` apart from `real-meters`, so that earlier figures with real meters stay comparable.
