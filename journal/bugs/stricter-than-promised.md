# Two verdicts of "late" that the promises do not give

**Beside a source.** The IEEE 34's first customers stand at 1.0502 pu beside a source at 1.05. Their zone's limit would give 1.0498. The promises call a bus held upstream if the limit moves it by under 0.005 pu, and so does the independent check.
The audit had added that headroom which just brings such a bus in must be used. That asks for all of a zone's vars, all day, for a move that is smaller than a real meter's step.
The addition is gone where a source is the holder. It stays behind a regulator, which may rest anywhere in its band: without it there, silent roofs of the IEEE 8500 were blamed for more spills. Such a run is "excused", never "kept", and reserve that is spent on such a bus is now a breach.
Of 36 six-minute windows of that feeder's day with members, it had called 12 late.

**At the end of a shortage.** In `storm`, a group of 2,043 was short of capacity for 72 s, and then late for one tick, at 0.9499 pu where its limit would give 0.9501.
All had asked for a ratio of 2 throughout, and the audit found none behind. But 228 outputs were still following their commands, 57 kW in all. No design can command more than the limit.
A bus that was found short in its present spell now stays so while no device is behind. One that never was is late as before. Test: `audit/test_voltage.py`.
