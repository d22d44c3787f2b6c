# A percentage of a setting that had changed

**How it showed.** An agent started while `WMax` and `WChaMax` were halved. When they rose, its percentages passed a cut.

**Cause.** Their values were read once.

**Fix.** `percentages.py` takes them from the nameplate as read before each write.

**Test.** `tests/agent/test_nameplate.py`: `test_a_percentage_follows_the_setting_that_it_counts_from`.

**Other ways, and what is left.** The percentage in force is still wrong for up to one poll. Counting from the rating would avoid that, but would for
ever curtail a derated roof more than was asked.
