# The pages showed things that nobody knew

A reader with a browser found these. The tests read the pages' text and data, so a chart could be blank and pass. Now `tests/web/test_charts.py` reads the pixels of each chart of each page, at 1,366 and 390 px.

| seen | cause | now |
|---|---|---|
| The fleet's Voltage chart was always blank | Its range was taken from the band before the band was known | A chart takes the band when it draws |
| The charge fell from 60% to 38% when hosts froze | The mean of the rest continued the line of the whole | The line breaks off. A dotted one shows the rest, and counts say "at least" |
| Switchings that never happened | The list was the scenario's plan | It ends where the run has got to |
| A feeder improved in its outage | The lines leave dead buses out | The headline, a shade, a column and `feeders.csv` have the outage |
| "all in band" with the grid process frozen | Only the header knew the age | The figures fade and give their time |
| "hosts up 3/3" with one frozen | The launcher counted processes | It also takes the grid processes' counts of silent hosts. With several grid processes it takes the largest, which may be too few |
| The hosting page's bars were 7 px high on a phone | One drawing was scaled whole | Each bar is its own, under ordinary text |

For a fleet that is partly unseen there were three options. A gap alone would blank the charts of any fleet with one dead box. The last known figures of a silent host would pass for present ones. A line of its own has neither fault.

A transfer is marked where a bus's path to the source has any other wire than usual. That needs no names of feeders, which an import may lack.

## False breaches on the live page

Hosts report a cut after 3 s of silence, and until then two halves of a group look unfair. No host can tell a cut from loss sooner, so the live audit now holds back breaches of fairness for 4 s. The final audit is unchanged.

That also covers a cut in rating that nobody logged, if it is committed by then. It is for a 10 kVA battery that is cut to a tenth at 1.7 kW/s or more, and is not at 1.25 kW/s. At 0.8 kW/s a breach also showed after the commit, which was not traced. The full mend is a flag in each device's report, which changes the wire and the record.
