# "Busy" was taken for "has no nameplate"

**How it showed.** An inverter answered exception 6 for one second at a start. The agent then wrote past its `WDisChaRteMax` for good.

**Cause.** `Registers.implemented` and the scan swallowed every Modbus exception, and the nameplate was read once.

**Fix.** Exceptions that pass (4, 5, 6, 8, 10, 11) fail the poll. The nameplate is read before each write. The probe stores which of its
points the inverter states, and nothing is written while one is missing, whatever hides it.

**Test.** `tests/agent/test_nameplate.py`: the three tests that use `refusals`, and
`test_a_limit_that_changes_while_it_drives_binds_down_to_0`.

**Other ways, and what is left.** My first test gave the server a plain number for its exception. It then sent no answer at all,
which is another fault. The price: one or two more requests a poll, and an inverter that answers "busy" for ever to one of the models in use is no
longer watched.
