# The stricter reader of load files lost four forms that it had read

**Found by** a tester, who read about 100 forms before and after the change.

**How it showed.** A spreadsheet's serial times with a few seconds of jitter passed for a register, so the rows were read from 1 January whatever their dates. A column `unit` with a plant's name beside `uom`, a dash for a unit, and "Low voltage load" were refused.

**Fix.** Steps within 2% count as one. A column with no unit in it is passed over, and so is a dash. A level of voltage is no voltage.

**Left as it is.** A file with no dates is refused if a column has 12 or 365 runs and does not plainly begin in January ("enero", "Day 1"). The message says what to do.

**Test.** Four forms in `launch/year/test_files.py`.
