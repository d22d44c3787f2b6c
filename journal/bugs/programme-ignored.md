# A column `programme` was ignored

**Found by** the outside check of 0a5b6a60.

**How it showed.** Batteries had no job, and nothing said so.

**Cause.** A misspelling could be only one letter longer, and never a plural.

**Fix.** For names of seven letters or more it may be two, or a plural. `customer` keeps the old rule, since `customerid` is a usual extra column.

**Tests.** `scenario/test_load.py`.
