# Day in parts default

**Seen.** A two-hour run was "kept, 0.9 s"; serially it is 159 s out of band.

**Cause.** A run that long was cut into parts by default, and a seam refilled the batteries. The guard for "calm" days asked the parts themselves.

**Fix.** The serial run is the default. With `--parts`, a promise that is not broken is unproven, also when `check` reads an older light record. The guard and its benchmark are gone. A breach in a part stands: the rule did that, from the state that it was given.

**Test.** `tests/launch/test_parts.py`.
