# Load shapes were thinned or dropped

**The bugs.** Shapes were sampled on an even grid of 10 s to 1 h. A shape of 1 s gave 0.986 pu where OpenDSS has 0.926, with no word of it.
The same grid missed the points of uneven shapes, and of those with an interval of 90 minutes. Over 2,000 different profiles were all dropped: 0.965 pu for 0.872.

**The fix.** A profile has a row at each point of its shapes, to the nearest tick. The cap of 2,000 is gone, and a scenario may have 50,000 events in place of 10,000.
Past 10,000,000 rows the finest profiles keep the lowest and highest value of each stretch, and the import warns. Means were not used, since they hide the dips that a study looks for.

Keeping shapes and shares as a matrix in `circuit.npz` would scale further. It needs a new format for records too, and was not built.

**Jumps.** An uneven shape with two points at one hour, or whose points at hours 0 and 24 differ, lost one of the two. The stretch beside it then ramped to the wrong value, up to 0.036 pu from OpenDSS for hours.
The second point now falls a tick later. Before a first point that is after hour 0, `day/` comes from the last point, where OpenDSS was seen to come from 0.
