# A flipped bit shifted a whole array

**Who found it.** A tester, who flipped one bit of a grid process's share, and then of its `inverters.npz`, on real processes.

**How it showed.** With the share of 3,000 devices, the grid process started without a word on wrong ratings, and `check` found 42 breaches of the ramp. Another bit ended each start with a traceback, though the tables were sound. With `inverters.npz`, one of 600 devices was still `fenced` 15 s after the start, and the file was not set aside.

**Cause.** zipfile tests a member's checksum when its last byte is read. NumPy reads as many bytes as the array's header asks for. A header whose length has lost a bit still parses, so the data are read from too early a place, and the last bytes never are. NumPy also parses a header before any checksum, and raises `TokenError` or `SyntaxError` for a damaged one.
The share's own test flipped every 499th byte of arrays so short that zipfile read them whole.

**Fix.** `array_files.open_arrays` tests every checksum and the count of members before NumPy sees the file. Shares, moves, saved inverters, accounts, findings and series are opened through it. Each such file is now read twice from memory.

**Tests.** `tests/cluster/test_damaged_arrays.py`.
