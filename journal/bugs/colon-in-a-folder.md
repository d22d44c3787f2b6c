# A colon in a folder's name crashed every run

**How it showed.** A test of the operator's tools ran `simulate --out result-2027-01-06T08:42`, and got a traceback. `check` called a copy under such a name damaged.

**Cause.** Arrow reads a relative path with a colon as an address, and expands `~`.

**Fix.** It is only given absolute paths.

**Test.** `tests/record/test_folder_names.py`.
