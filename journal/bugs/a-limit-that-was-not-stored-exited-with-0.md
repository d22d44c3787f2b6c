# A limit that no inverter stored exited with 0

**Found by** a review of the known issues (K105).

**How it showed.** `limit` with no end named the roofs that keep it only while their boxes run, and exited with 0. A script took them for bound until a resume.

**Cause.** The exit code counted `cannot_limit` and `unreached`, and not `not_stored`.

**Fix.** It exits with 3, as for a roof that cannot follow the limit. The order is still acknowledged and followed.

**Not changed.** A derating that only commands hold still exits with 0, with its warning. What 0 stands for there is true: it is saved, the output is inside it, and each start of the box takes it up again.
Another code would make every derating of a battery fail under default settings, and 4 means that nothing holds it now. At least seven outside cases expect 0 for such a battery.
The lapse itself [is still open](../decisions/what-no-register-tells.md#tried-again-on-the-bench).

**Test.** `orders/test_whole_answers.py::test_a_limit_with_no_end_exits_with_3_if_a_system_keeps_it_only_while_its_box_runs`.
