# Latching off said SUCCESS while an earlier gateway's pause stood

**Found by** a tester, as a lead.

**How it showed.** A gateway of 0.4.0 paused a zone. Its successor had another key, ended nothing, and answered `SUCCESS`.

**Cause.** 0.4.0 sealed no order. Under another key its pause looks like a person's, and a person's pause is no failure of a latching off.

**Fix.** Such a pause has a gateway's id of 0.4.0 and no reason. The gateway cannot show it to be its own, so it does not end it. It ends its own pauses, answers `BLOCKED`, and names that pause in its log.

**Test.** `gateway/test_late_controls.py`.
