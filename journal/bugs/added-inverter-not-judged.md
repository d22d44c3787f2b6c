# An added inverter was not judged

**How it showed.** A farm that was put into devices.csv stood at 1.087 pu in a run that kept its promises.

**Cause.** The customers were fixed at import.

**Fix.** Loading a scenario makes a customer of any inverter that has none where it connects. A record keeps the customers that its run had.

**Test.** `test_an_inverter_that_is_added_where_there_is_no_load_is_judged` in `tests/opendss/test_days.py`.
