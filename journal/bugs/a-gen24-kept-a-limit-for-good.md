# A GEN24 kept a limit for good

**Found by** a tester, with real boxes beside mocks that take a limit only as it is enabled.

**How it showed.** After an export limit of 0 had ended, the limit rose in steps to 100% and stayed enabled there. So it did after a derating or a curtailment, and with default settings too. Such a command can lift the home's own export limit, and each step frees a GEN24's output for a moment. One box also called its inverter disobedient.

**Cause.** When limits learned to [rise along the ramp](a-roof-rose-past-its-ramp.md), such an inverter was left out by giving it no value at which its limit ends. The default for that value was infinite, so the rise never ended.

**Fix.** Its limit ends at once, as the manual says. If it has stored power limits, those lead it up from a limit of 0, beginning at one step.

**Test.** `test_no_limit_stays_once_nothing_needs_one` in `tests/agent/test_kept_limit.py`.
