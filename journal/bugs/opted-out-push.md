# An opted-out device reckoned with a push that it did not give

**Found by** the outside check of 0a5b6a60, as a lead from reading `act/droop.py`.

**How it showed.** A roof that was high during its opt-out came back with a wound-up spill. Its margin for an unmetered bus counted on its own help, so its zone absorbed at 0.90 where 0.45 does.

**Cause.** The rule did not know that an order kept its inverter neutral.

**Fix.** `View.idle` says so. Such a lane gathers no push, and its margins count only its housemate's help.

**Tests.** `test_a_push_does_not_wind_up_during_an_opt_out` and `test_an_opted_out_roof_does_not_count_on_its_own_help` in `tests/control/test_changed_devices.py`.
