# What the mends of 0.3.0 cost

0a5b6a60 against 7657506c, in turn, on an idle machine of 32 cores, with the code compiled beforehand. Every run exited with 0.

| | 0a5b6a60 | 7657506c | medians |
|---|---|---|---|
| `simulate noon --jobs 1`, s | 11.3, 13.8, 13.0 | 14.5, 14.6, 15.1 | 1.12 |
| `run noon`, processor seconds | 48.4, 51.3, 49.2 | 57.8, 54.0, 52.4 | 1.10 |

Which mend costs what was not measured. Each bug's entry has its cost in availability and formats.

With advised settings in place of member regulators, `corridor` now hosts 3,198 kW on the IEEE 8500, where ecc3d3c hosted 3,703, and 1,326 on J1, where it hosted 1,796. Neither fall is traced.
