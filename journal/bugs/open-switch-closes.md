# Open switches and capacitors closed at import

Cases `open-switch-closes` and `opened-capacitor-closes`.

**How it showed.** A tie with a recloser, opened by the script, was closed: 0.988 pu where OpenDSS has 0.948. The printed error was 0.000000,
since both sides of that check had gone through the same reader.

**Cause.** The importer sent `Set mode=snapshot`, and any change of mode resets every control. A bank's position was also read from
`states`, which the command `Open` does not change.

**Fix.** OpenDSS stays in snapshot mode while it reads, so no change is needed at the end. A script's own `Set mode` still resets the controls, as in
OpenDSS. A bank with all phases open is at position 0, and one with only some open is held, with a note.

**Test.** `tests/opendss/test_as_written.py`, whose reference is OpenDSS reading the original files. It holds the public feeders and 30 of the campaign's to that too; their imports did not change.
