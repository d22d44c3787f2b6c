# Importing 100,000 lines

**Problem.** The import took 6 to 7 times OpenDSS's own time, and grew faster than the feeder. The first guess was the Python that
visits each element. The profile of a feeder of 20,000 lines agreed, and misled: OpenDSS itself takes 2.3 s there and 38 s at 100,000.

It finds an element by name in a time that grows with their number. Timed alone on 100,000 lines:

| step | seconds |
|---|---|
| the script's `New` commands, each of which looks for a duplicate; by quarters | 1.4, 5.3, 11.9, 21.1 |
| the same script after `set allowduplicates=yes`, with its voltage bases | 6.1 |
| making each line active by name / by walking the list | 18.0 / 0.07 |
| one solution | 0.2 to 0.8 |

The import paid for that search at every visit of every element, and compiled the feeder twice.

| option | outcome |
|---|---|
| turn off the search, check the names for duplicates afterward, and reach elements by number | kept; a duplicate is still refused |
| check against the engine that is already open | kept; `replay` still opens its own |
| work out the radial sketch for all parts that are wired alike at once | kept; 6.3 s to 1.9 s under the profiler on 20,000 lines, with the same `buses.csv` |
| take the whole admittance matrix in one call (0.06 s) | no use: it holds the loads and the taps, and the sketch and the ratings need each part |
| stop the garbage collector | 6%; not worth a global setting |
| skip the nine checks against OpenDSS on large feeders | would save a quarter, but the check is why an import can be trusted |

One step went wrong. `Lines.Length` does not follow the element that was made active by number, so every line got one length and the
map the wrong scale. No test saw it, since their lines were equally long; comparing the four public feeders' files before and after did.

`python benchmarks/import_speed.py 100000 SEED`, alternately, on a busy machine, with seeds that were not used in development:

| seed | 870f34c, s | times OpenDSS | b785427, s | times OpenDSS |
|---|---|---|---|---|
| 3 | 354 | 6.4 | 72 | 1.32 |
| 4 | 363 | 7.5 | 72 | 1.24 |
| 5 | 434 | 7.4 | 69 | 1.28 |

The import is now linear, at about 0.7 ms a line, and no part takes over a quarter. The ratio is this good only because OpenDSS's own
time is quadratic: on 20,000 lines the import takes 14 s, six times OpenDSS's.
