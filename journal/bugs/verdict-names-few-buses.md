# A verdict named few of its buses

**How it showed.** 17 names beside a count of 59, and lists that ended without a word.

**Cause.** A verdict kept the buses of its worst tick, and the largest count of any tick. Its worst voltage left out buses that were not overdue
yet, and a link could lead to the first tick after the verdict.

**Fix.** It keeps each bus's worst voltage while it stands, and lists all that it was passed on. The CSV has `names_left_out` for a breach's
short list, and the page says when the list of verdicts is cut.

**Test.** `tests/web/test_one_figure.py`, last three tests.
