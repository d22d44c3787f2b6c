# A retirement was in force while the probe commanded

**How it showed.** A retirement during the probe was acknowledged at once, and the probe's command stood until its next poll.

**Cause.** An inverter that is not driven is shown to the registry as obeying, and that included one that was being probed.

**Fix.** A cut or a retirement is answered "try again" until the probe has ended and handed back.

**Test.** `tests/agent/test_answers.py`: `test_a_change_is_not_acknowledged_while_a_probe_may_still_command`.
