# Reading scenarios

**Problem.** Every command starts by reading three CSV files: 835,000 rows at 114,000 devices. They come from spreadsheets, so
the reader has to find the header, the delimiter and the decimal mark, and still say in which row a mistake is.

## The parser

| option | 11,400 devices | 114,000 |
|---|---|---|
| the `csv` module, first version, with all checks | 0.27 s | 3.3 s |
| Arrow, with all checks, minutes later on the same idle machine | 0.05 s | 0.76 s |
| `benchmarks/scenario_reader.py`, busy machine: the `csv` module with no checks | 0.20 s | 2.5 s |
| the same run: Arrow with all checks | 0.10 s | 1.1 s |

The first guess was that the `csv` module would take about a second. It makes five million Python strings, and no care after
that wins the time back. Arrow keeps cells in buffers, casts numbers there, and hands over only a column's distinct values, so
the 1.1 million ends of links cost 228,000 look-ups. Arrow is strict about the width of rows, so a hand-typed file with short
rows is first evened out by the `csv` module. Everything after that is one path.

Arrow's `to_numpy` and `pyarrow.array` both import pandas. `np.from_dlpack` does not.

## Ambiguity is refused

`1,200` is 1200 or 1.2, and a charge of `45` is 45% or a slip. A silent misreading gives a wrong audit, and a refusal costs a
minute. So a comma is the decimal mark only if some number in the file proves it (`7,5`), or if the file has semicolons and no
decimal point.

Running 229 re-saved and damaged copies of small files through the reader, and the tests, found:
- A `Total` row under buses.csv was read, with no message, as one more source. It is now refused by name.
- An empty scenario.toml, as a failed export leaves, ran on defaults. It is now refused.
- `1,198.0` and `1.198,0` were refused although neither is ambiguous. They are now read.
- A device named `1,5` switched its whole file to decimal commas. Columns of names no longer count as evidence.

## Extra columns against misspelled ones

The format lets a file have any extra column. But `zome` for `zone` would silently put every device in its feeder's zone. The
compromise: a column is refused only if it is one letter away from an optional column that is absent. For the same reason
`customer` counts only if all its cells are yes or no: a co-op's export may well have customers' names there.

## Limits

Three million devices are refused in 1.0 s, most of it start-up, by counting line ends before parsing. Trying odd shapes at
full size showed one more limit to be needed: a zone for each of 114,000 devices took 36 s.
