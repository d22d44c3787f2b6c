# Sites left out the advised settings

**Found by** outside testing: `sites-leaves-out-the-sheet`.

**How it showed.** The best of `sites` with no boxes was 21,286 customer-hours out of band, where `year` had 177.

**Cause.** The search judges a sheet by what the boxes could add, and `sites` had taken every box away.

**Fix.** `with_years_advice` finds one sheet for a feeder, as if every inverter had a box, and applies it to each row. Both studies print it.

**Test.** `tests/opendss/test_years.py`, the sheet depends on neither events nor boxes.
