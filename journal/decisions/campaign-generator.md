# Generating hard scenarios

## Harrowmere

The embedded co-op has to be as hard as the reference tables without being a copy of them. Over the first 20 seeds of the
generator the widest zone had 61 to 87 hops (reference 64), the lowest bus in the cloud 0.920 to 0.937 pu (0.933) and the
highest at noon 1.080 to 1.092 (1.083). Seed 4 is at least as hard on each of these, on the median hops and on the buses out of
band. No controller was run to choose it. Its F03 is weaker than the reference's: in `short` it reaches 0.890 pu against
0.918, and news needs 12 s to reach its last device, so the 10 s to the limit is out of reach there.

The reference big zone is not a nearest-8 mesh: only 3,345 of its 14,752 links are among the nearest 8. Its links reach 1.5 km,
which is why 3,000 devices are only 22 hops across. The embedded one draws five links a device from within 1.3 km.

The reference tables, measured as [the embedded ones](../../docs/scenario-format.md#embedded-scenarios) are:

| tables | hops across a zone: least / median / most | in the cloud: lowest pu, buses low | at noon: highest pu, buses high |
|---|---|---|---|
| Harrowmere | 22 / 40 / 64 | 0.933, 2,645 | 1.083, 11,980 |
| one big zone | 22 | 0.939, 1,160 | 1.084, 3,130 |

## The campaign

**Problem.** Feeders built by Harrowmere's formula get mild as they get small. At noon, 50 devices reached 1.053 pu and 10
devices 1.048, against 1.086 for the whole co-op. A campaign of mostly small zones would have passed while testing nothing.

| option | result |
|---|---|
| the formula's wires and the reference weather | small zones barely leave the band, or never |
| scale each line to a drawn rise, then solve the source and the load for a drawn depth | over 600 seeds, 90% of patchy clouds and 99% or more of every other weather leave the band without control; worst 0.819 pu (an overload) and 1.085 |

The cost of the second is that a 10-device feeder has far more ohms a kilometer than any 12.47 kV line. In per unit it is a
low-voltage feeder, which is where 10 devices matter.

What went wrong on the way:
- Opposed branches were solved one at a time, and only 17% had a high and a low bus at once: the loaded branch dragged the sunny
  one down over the wire that they share. Forking nearer the head and solving both together gives 85%.
- A plain draw from a range never tries its end, and the ends are what the promises state. One draw in five is now the end.

Each aspect has its own random stream, so a new fault changes no seed's grid or weather.

The campaign is not kind. When it was first run, ratio consensus kept every promise in 3 of 30 seeds and schedule consensus in 118 of
150. The first 30 also showed a safety breach flagged for a solar inverter that waits to be enrolled, which the reference
`crashes` hides because it enrolls only batteries.

## Feeders and hardware

New traits in the old streams would have changed what every seed draws, and with it every earlier count. They are families of their own.
`hardware` is laid over the balanced scenario of the same seed, so a pair of runs shows what the hardware alone costs.

Feeders are written as OpenDSS scripts and imported. Building their arrays directly would be quicker than the 0.2 s that this takes, but
would test neither the importer nor open-delta wiring against anything.

| option | result |
|---|---|
| solve the weather to leave the band, as for balanced zones | regulators take up most of a steady level, so the solved level means little |
| size the trunk for a drop at peak load by the number of regulators, and use ordinary days | 8 of 60 feeders lay below 0.90 pu at their own peak, one from 0.77 to 1.17: small feeders are very uneven |
| the same, with lines strengthened until the peak is within 0.92 to 1.06 pu (kept) | with no control and own regulators, 55 of seeds 1 to 80 break the voltage promise |

The other 25 are kept: on them the question is whether control does harm.
