# Lines of unrated wires were not judged

**How it showed.** `hosting` answered 26,000 kW where 400 A allow 9,640.

**Cause.** OpenDSS gives such a line NormAmps 0 or -1, which was taken for no limit.

**Fix.** They get 400 A, and a note names them. A line's own normamps=0 still means no limit, and gets a note too. OpenDSS cannot tell the two apart
afterwards, so the script's reader marks it.

**Test.** `test_a_line_of_unrated_wires_has_the_default_rating` in `tests/opendss/test_as_written.py`.
