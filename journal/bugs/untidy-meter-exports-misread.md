# `year` misread untidy meter exports

**Found** by a tester, who wrote one year of load in about 50 ways and held what the reader made of each against the truth.

| file | what happened | cause | now |
|---|---|---|---|
| 1% of the rows are there twice | Daylight saving was seen in 23 to 40 of 40 files that had none, unless 8% of the hours were missing too. | Two copies on an autumn Sunday counted as a repeated hour. | Exact copies do not count if several days have them. It is seen in 0 of 640. |
| kWh, with a fifth of the rows missing | Readings were halved, and daylight saving was seen. | Gaps won the median of the spans, and an hour's rows came from a day's count. | A slower pace needs 23 rows with no shorter span. An hour's rows come from the usual span. |
| July to June, as 07012022, 01JUL2022, 20220701T003000, 2022-07-01T00, in nanoseconds, or under YYYY, MM, DD and HH | It was read from 1 January. | The column was not known for a time. | Each such form is tried, and counts if the column then runs through a year. |

Still read from 1 January, as the printed note says: a column of days of the year, and numbered times with an empty cell.

**Tests.** `tests/launch/year/test_files.py`.
