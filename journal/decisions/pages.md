# The dashboard and the report

Figures are from a 32-core AMD EPYC machine that other work kept busy, on `cloud` (17,744 buses, 11,400 devices).

## One set of drawing code

The dashboard gets a film of one frame every second; the report holds a film of 200. Everything else is the same data
and the same scripts, joined into one inline script whose hash is the page's content policy. A chart library would have
had to be copied into the package and into every report, and six line charts and a map did not need one. The cost is
that the scripts share one scope, with no imports to say who uses what.

The record has no bus voltages, only device outputs. So the pages solve the wires again for each frame, with the same
network code and the recorded tap positions. A test holds the result against the recorded device voltages.

## Keeping it off the run's path

The live audit runs in the launcher whether or not anyone watches, since it cannot catch up later. Frames are made only
if a browser has asked in the last 10 s, and the JSON is built on the server's thread, once for all browsers. With the
run held to 2 cores, the launcher used 4.5% of a core unwatched and 6.4 to 8.0% watched. A state was 104 kB at 120 s.
At that size, polling was enough: a stream of differences would have added state on both ends to save about 3% of a core.

## Packing the frames

`python benchmarks/report_encodings.py RECORD`, for 200 frames of 12 rounded quantities:

| | size in the page | time |
|---|---|---|
| integers as JSON | 86.3 MB | 4.05 s |
| integers, deflate level 1 | 14.1 MB | 0.58 s |
| **changes from frame to frame, level 1** | 5.5 MB | 0.39 s |
| changes, high and low bytes apart, level 1 | 6.4 MB | 0.42 s |
| changes, level 6 | 4.1 MB | 1.76 s |

I first built the split into byte planes, sure that it would help as it does for floats. It was 16% larger, and needed
a loop in the browser, so it went. Level 6 would add about a third to the command's time on one core for 1.4 MB.

Voltages are never rounded into the band: a bus at 0.94996 would be drawn inside it beside a verdict that says it is out.
At first all were rounded away from 1.0 pu, and a screenshot of a day showed 0.9475 under a lowest voltage of 0.9476.

## Drawing

Median time for a frame while the slider moves, in Chromium with no GPU (`benchmarks/report_drawing.py`):

| | ms |
|---|---|
| first version | 69 |
| number formats made once; canvas sizes remembered, not asked for after each change of text | 48 |
| the charts' cursor as an element, so that the lines are not drawn again | 44 |
| map marks on whole pixels | 39 |

I expected the map's 17,744 marks to be the cost. The profile's two largest script entries were `toLocaleString` and the
layouts forced by reading `clientWidth`. What remains is mostly the browser's own painting. Zooming, which draws the map
alone, ran at the screen's 17 ms from the start, so I did not try WebGL.

## What screenshots showed that tests had not

- A bus just below the band was navy among dark blues, and could not be found. The scale's ends are now lighter, and buses
  out of band have a halo and are drawn last.
- The phases of an imported line lie on each other, so only the most stressed could be seen. Choosing one now fades the rest.
- At tick 0 a device at 1.066 pu was said to be idle because "the voltage has room". No controller has reported by then.
- During a run, durability read "8 changes by requests that were not logged", because the live audit has no operator's log.
  It now says that requests are judged at the end.

## One instant, one source

The charts' readings came from the audit's series and the map from a frame. A row of the series holds the extremes of a
whole second, so after a step the envelope read 1.029 to 1.043 beside a map with buses at 1.078.

| option | outcome |
|---|---|
| shift the series by a second | right for the envelope, and then 0.9 s early for ratio and charge, which are taken at a second's last tick |
| take frames at each second's last tick | a light record does not hold those ticks |
| draw the charts from the frames | they would agree, but lose every peak between frames; a fleet of 114,000 has 20 frames |
| **lines from the series, readings from the frame** | nothing is lost, and the readings cannot disagree. The frame has to work out each group's ratio from its outputs, with the audit's code |

The exports are made from the frames for the same reason. Links were wrong because they went to "a second after the
verdict began", rounded down to a frame. Now the report has a frame at each verdict's worst tick, and a bus's name is a link only if some
frame shows that bus out of band.

## The end of a run

The server stopped as soon as one browser had seen the end, and a hidden tab did not ask at all. A hidden tab's timers run
as rarely as once a minute, so polling faster would not help. It now waits on the server, a second at a time; a request that waited for
the end itself would hold one of the browser's six connections for the whole run. No page can be reloaded from a server that has gone. A service
worker could do it, but it would outlive the run and answer for whatever used that port next. So the launcher prints the verdict and stays while a page is open.

A killed launcher can tell nobody anything. So the page, not the server, turns "kept so far" into "unproven" whenever it has no final audit and no answer.

## A bus's history belongs to the run
The dashboard drew it from the frames that the page had seen. A hidden tab asks for none, so the chart joined two in-band frames across an excursion, and a reload emptied it.

| option | |
|---|---|
| break the line at a gap | true, but it hides what the viewer came back to see |
| keep the frames in the browser's storage | survives a reload; a hidden tab or a late viewer still has nothing |
| **the run keeps each bus's lowest and highest sample** | the only one built. It gives up "no work while nobody watches" |

It costs 2 ms for each second of `noon` or of the 8500, beside the 27 to 28 ms of the live audit that runs anyway (CPU time, 16897a5). A report of a long run had the same fault,
with frames over a minute apart. Solving every second of a day for it would take minutes, so it draws dots there.
