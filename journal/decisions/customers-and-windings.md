# Where an imported customer's voltage is read, and what loads a transformer

The import's check against OpenDSS passed to a millionth of a pu in every case below. It compares the same quantity on both sides, so it cannot
tell that it is the wrong quantity. The tests now take the volts across OpenDSS's own load, and the amperes in its own windings.

## A load between two phases
**Problem.** Wherever the system had a ground, such a load was judged by its two phases to ground. Its current turns those phasors toward each
other, which their sizes do not show: a 220 V home at 0.945 pu read 0.957. Its roof was then placed from one phase to earth, and with the neutral earthed through
15 Ω, 0.3 kW gave 0.90 to 1.22 pu.

It is now judged across its own conductors, and its devices connect there. That changes the IEEE 34 and 123, which have delta loads, and raises the question of zones.
Default rule at 293ee77, one seed; customer-seconds out of band, and kvarh:

| | 34, cloud | 34, noon | 123, cloud | 123, noon |
|---|---|---|---|---|
| to ground, as before | 7, 10.2 | 455, 24.2 | 0, 0.3 | 4, 4.4 |
| **across, with a zone for each pair** | 0, 6.4 | 531, 19.6 | 0, 0 | 0, 2.8 |
| across, in the zone of the pair's first phase | 0, 11.7 | 1,051, 23.3 | 0, 0 | 0, 2.8 |

The guess was that six small zones would fight each other. They did better than three: a device across two phases moves other voltages than one to ground.
The first row watches other voltages and has another fleet, so it is no yardstick for the rule.

A 240 V load on a split-phase service stays judged on each leg, now against the bus's neutral if it has one. It stands for a home with 120 V circuits, and the worse leg
is never better than the two together. With no neutral at the bus and none solidly earthed, it is read across.

A three-phase load that names no neutral is grounded by OpenDSS, which does no harm while it is balanced. On a delta system one roof placed like it gave 0.72 to 1.23 pu,
so without a solid earth its customer counts as connected to the neutral, or between the phases.

## Windings
**Problem.** Loading was OpenDSS's `%normal`, the line currents at the first terminal. Behind a delta, one loaded phase shows there as 1/√3 of itself, so `hosting` put 245 A
through a 130 A winding. Every terminal now has gauges, scaled by its own kVA and kV.

A delta's own winding currents are a third of the differences of its line currents, plus whatever circulates. Gauging them without that part overstates them
where a wye shares the core, so they count only if every winding is a delta; elsewhere the wye shows the same ampere-turns. `WdgCurrents` would be exact,
but OpenDSS gives it only as a result, not as a matrix.

## Lines without units
Unknown lengths left the coordinates as meters, so a feeder drawn in other units became 28 m across, and every radio and cloud covered all of it. Picking among miles, kft and km
by plausible ohms cannot work, since conductors differ by more than those units do. So the size is guessed from the impedances, coordinates that fit are trusted, and a warning gives the size.
