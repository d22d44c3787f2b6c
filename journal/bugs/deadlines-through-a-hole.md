# Deadlines ran on through a hole in the record

**How it showed.** A test of the hosts' fixes killed a grid process with its recorder. Two seconds after the restart, `check` called both zones unfair. I then found that two short spells on either side of a hole counted as one long one.

**Cause.** The audit emptied its groups at a hole, but no judge ever saw them empty, so each kept its clocks.

**Fix.** For a minute after a break, which is the longest window of any promise, what the judges of voltage, fairness, fallback and harm find does not count. Such a record is unproven anyway, and a breach that lasts is found afterwards.

**Not taken.** Resetting each judge. They keep some thirty clocks, and one that is forgotten gives a false breach.

**Can it yield "kept"?** No. The blind minute and the trust in a repeat's answer both begin in `Auditor._lose_track`. Each call of that first notes a flaw of the record, and one flaw in any region leaves all six promises unproven, live or final.
A test holds that for holes and repeats down to one tick. What remains is a breach that is called "unproven", with exit code 2 in place of 1. That is pinned.

**Tests.** `tests/audit/test_across_a_break.py`.
