# Pauses excused too much

Found by the outside check of 0a5b6a60 (records/undelivered-pause-excuses and resumed-zone-still-excused). A zone was paused though nobody had the pause.

**Cause.** A scripted order was sure from its own tick, and a resume spread only by radio.

**Fix.** An order counts once a controller runs to take it. After a resume the excuse ends when the device shows itself at work. Recording all who have an order would have put a zone's names into each event.

`tests/audit/test_evidence.py` shows it.
