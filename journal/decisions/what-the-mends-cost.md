# What the mends of 0.3.0 cost

0a5b6a60 against 4676955b, in turn, on an idle machine of 32 cores, with the code compiled beforehand. Every run exited with 0.

| | 0a5b6a60 | 4676955b | medians |
|---|---|---|---|
| `simulate noon --jobs 1`, s | 14.1, 14.0, 13.7 | 16.0, 16.1, 17.2 | 1.15 |
| `run noon`, processor seconds | 58.5, 55.8, 55.9 | 63.2, 59.7, 61.6 | 1.10 |

At 7657506c the ratios were 1.12 and 1.10. A run of 013e30c1 against the mends up to 633d5eda gave 14.6, 15.5 and 15.4 s against 16.6, 17.1 and 17.7, so the steps do not add up exactly.

Which mend costs what was not measured. Each bug's entry has its cost in availability and formats, and [hosting with advised settings](../bugs/hosting-with-advised-settings.md) has its own.
