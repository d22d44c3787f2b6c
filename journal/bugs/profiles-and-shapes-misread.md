# Profiles, shapes and coordinates that were misread in silence

Each of these gave a study of something else than the user meant, and "no warnings".

| input | what happened | now |
|---|---|---|
| `profile_start = 2025-07-15` in a `[day]` | Midnight fell on 06:00. The sun peaked at 18 h, and a peak of 1.055 pu showed as 1.036. | A date alone picks the day and keeps the hours. |
| Unix seconds, or seconds since midnight | The same, and the refusal's own advice led there. | These are ambiguous, since `t_s` counts from `at_s`. The advice keeps noon at noon. A warning comes if the sun peaks over 4 h from noon, or if a midnight or the start of whole days falls on another hour. |
| A logger was down from 8 to 17 h | The sun was 0.46 all through noon. | A warning names the gap. The values cannot be known. |
| `--day 100`, and a load with both shapes | The daily shape won: 989 kW for 220. | `--day` puts the yearly shape first, and warns if no load has one. |
| Latitude first | 6,000 m became 961. | The order is chosen by the columns' ranges, and then by the lines' lengths. |
| `nan` or -9999 in a shape | An error with no name, or a load of -9,999 times the rating. | It is bridged, and named if it falls on the day. |
| The header `Date/Time` | Refused. | Read. |

## Choices

- **What is a gap?** A profile that is written by hand has few rows at any spacing, and a long step in it is meant. So only a profile whose steps are 70% alike can have gaps. A gap must last 2.5 steps within the run, so one missing row is none. A dark gap in the sun is the night, unless it holds a noon.
- **Bridge or refuse a missing reading?** A feeder with a meter for each home nearly always has some, and a refusal would also block the scenarios that use no shapes. So they are bridged. With `useactual`, OpenDSS has already made -9999 the load's size, which spoils every scenario, so that is refused. A mark counts only far outside the other readings, since -999 kW can be a real export.
- **Which column is the latitude?** The better fit alone would be unsafe, since lines are longer than the crow flies, and the wrong order can stretch the map toward them. The usual order loses only if its misfit is over twice the other's and over 12%. On a line that runs east at 13 N the two orders can still look alike.
- OpenDSS reports the daily shape as the yearly one where none was set. Two equal names so count as daily.

Not mended: OpenDSS itself reads an empty line of a shape's file as a point, which shifts the rest by one interval. The import agrees with OpenDSS there.

The tests are `tests/scenario/test_profile_cover.py` and `tests/opendss/test_days_and_places.py`.
