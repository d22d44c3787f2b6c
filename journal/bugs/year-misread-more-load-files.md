# `year` misread five more forms of a load file

**Found** by a tester. Customer-hours were 19 to 60% off, and the exit code was 0.

| file | cause | fix |
|---|---|---|
| kWh whose interval changes | One length of row served the whole year | Each row has that of its neighbors |
| A year from July, dated by numbers, by "Jul 01, 2022" or by `Yr,Mo,Dy` | No column passed for times, so rows counted from 1 January | Those are read. A column of numbers is one of times only if it runs through a year in order |
| `Date (UTC),Time` | Only the time's name was looked at | The date's counts too |
| Daylight saving, with 1% of the rows missing | It took the exact count of a day's rows | A repeated hour or a missing night hour shows it too |

Variants of such a file then showed `20220701.0` and `20,220,701` misread too, and they are read now.

**Tests.** `test_each_form_gives_the_same_load`, `test_nor_do_they_hide_it` and `test_a_date_in_utc_needs_the_offset`.

A second tester found two more that were read from 1 January: a column of days of the year, and numbered times with one empty cell. The first is now read, and the second is refused with its row.
