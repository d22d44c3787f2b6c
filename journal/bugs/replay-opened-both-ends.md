# Replay opened a tie at both ends

**Found by** the outside check of 0a5b6a60, `studies/replay-after-tie-reopens`.

**How it showed.** `replay` rejected a right record once a cable tie had opened again.

**Cause.** The files have it open at one end, so the other charges it. The twin opened both.

**Fix.** The twin notes how a tie is open before it first closes it, and goes back to that.

**Tests.** `opendss/test_switched_studies.py`: `test_the_twin_opens_a_cable_again_where_the_files_have_it_open`.
