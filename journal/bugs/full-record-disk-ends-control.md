# A full disk under the record ended all control

**How it showed.** A test of the hosts filled the disk of a grid process and its recorder. The process exited within 2 s, though the manual says that control goes on. The tests had filled only `--data`.

**Cause.** The recorder left at its first failed write, and the grid process left with it.

**Fix.** The record ends at that write, and the recorder goes on playing the operator. To write on once there is room would leave holes that no restart explains. `fairvolt run` still stops, since its purpose is the audit.

A second test filled the disk in the middle of a line of `requests.jsonl`, and the next start appended to the half. A short write is now taken back.

**Test.** In `tests/cluster/test_grid_mishaps.py`: `test_control_and_the_scenarios_operator_go_on_when_the_records_disk_is_full`.
