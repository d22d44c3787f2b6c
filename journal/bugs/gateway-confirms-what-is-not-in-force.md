# A set-point got SUCCESS though it was not in force for its length

**Found by** outside testing, `gateways/renewed-set-point-lapses` and a lead; the rest by reading.

**How it showed.** A set-point that was renewed within 10 s renewed nothing. A limit that no PV system could follow got SUCCESS. A direct operate that had waited in a frozen gateway undid a later control.

**Cause.** A recent set-point was taken for a copy to a second gateway. The desk only logged `cannot_limit`. DNP3's controls have no date.

**Fix.** A timed set-point is always a new order, which replaces the last. A limit that no PV system follows gets `DOWNSTREAM_FAIL`, and no started. So do the controls that are read just after a freeze of over `confirm_s`.

**Test.** `gateway/test_late_controls.py` (`test_a_renewed_set_point…`, `test_a_limit_that_no_pv_system…`) and `gateway/test_dnp3.py::test_a_control_that_has_waited_through_a_freeze_is_not_carried_out`.
