# How the record is stored

`cloud` is 22.8 million rows of 24 columns. Out of 20 s for the whole run, writing could have 3 s: 130 ns a row.

`python benchmarks/record_encodings.py`, for each row of 5 s under the cloud with ratio consensus, in memory, on one core
of a busy AMD EPYC:

| the nine public columns, Parquet | write, ns | read, ns | bytes |
|---|---|---|---|
| pyarrow's defaults, from plain strings | 341 | 41 | 17.9 |
| plain, not compressed | 24 | 18 | 37.8 |
| plain, LZ4 | 47 | 24 | 13.7 |
| plain, Snappy | 40 | 43 | 15.1 |
| plain, Zstandard | 58 | 38 | 10.3 |
| **bytes split into streams, LZ4** | 30 | 18 | 11.9 |
| bytes split into streams, Zstandard | 65 | 64 | 10.7 |

| the other fifteen | write, ns | read, ns | bytes |
|---|---|---|---|
| Parquet, LZ4 | 92 | 47 | 19.2 |
| Arrow, not compressed | 17 | 0 | 37.3 |
| **Arrow, LZ4** | 74 | 19 | 16.7 |
| Arrow, Zstandard | 121 | 50 | 11.2 |
| compressed npz | 1,600 | 179 | 11.7 |

The defaults alone would take 7.8 s: they hash every float for a dictionary, and keep statistics of every column. I
expected splitting the bytes to cost time. It saves time, because LZ4 then passes quickly over the streams that cannot
be compressed. Leaving the signals uncompressed would save about a second on `cloud`, and take 8.5 GB for them at
114,000 devices, where the whole record now has 3.6 GB.

The `device` column goes in as dictionary indexes, and the Arrow schema is not stored, so readers get plain strings.
`pyarrow.array` turned out to import pandas, 0.37 s in each process; the names are now built from buffers.

Tried and dropped: byte planes for the signals (42 ns and 12 bytes, against 41 ns for LZ4 on each column as it is: not
worth a format of our own), a dictionary for `t_s` (9 ns against 4), and 64 kB pages (51 ns against 44).

## Two sets of files

The public columns are only in `devices.parquet`, and the rest only in `signals/`. One table would be simpler, but a
script that rewrites the public table would then have to carry fifteen columns that it does not know. A second copy of
the public columns in a faster format would be worse: the audit would not see what a script had changed.

The reader trusts no file name. It checks `t_s` and `device` of every row group, and on any surprise sorts the whole
table into temporary files. On one core `check` takes 9 s on `cloud` as written, and about 33 s with all rows shuffled.

## A killed writer

Parquet's footer comes last, so one file for each region would be worthless after a kill. The recorder closes a pair of
files every few blocks and renames them into place. After SIGKILL and after Ctrl-C at 9 s into `simulate cloud --jobs 2`,
`check` read the first 80 s of each region and said that the record ends early.

## Light records

Keeping one tick in ten saves 87% of the space and only about 2 s of 28. `check` on such a record could audit the ticks
that are there, but a ramp or a 2 s deadline cannot be judged at 1 Hz, and a weaker verdict under the same name would
mislead. It repeats the verdict of the run and says so.

## Readers without split byte streams

fastparquet raises `NotImplementedError` on the encoding that was chosen above, though the manual offers the record to any Parquet reader. One file of
`cloud:2850`, written five times, on a busy machine:

| | bytes a row | write, ns | fastparquet 2026.11 |
|---|---|---|---|
| split, LZ4 | 7.35 | 32 | fails |
| plain, LZ4 | 9.49 | 41 | the same values as pyarrow |
| plain, Snappy | 11.04 | 43 | the same |
| **plain, Zstandard** | 7.38 | 77 | the same |

Zstandard keeps the size, for 45 ns on a row that takes over 1,000 to simulate. Earlier records keep their encoding, and open as before.
