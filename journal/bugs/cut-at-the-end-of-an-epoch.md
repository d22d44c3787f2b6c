# A cut with its epoch's last version was acknowledged early

**Showed.** On inverters polled every 3 s, with epochs shortened to one version, cuts were acknowledged while the true output was outside.

**Cause.** After that version the controller takes a new epoch, and with it forgot how long it still had to distrust a polled reading.

**Fix.** It distrusts readings for the whole delay, as after a restart. That costs one change in 999 two polls and the dead time.

**Test.** `test_a_cut_that_ends_its_epoch_is_not_acknowledged_on_an_old_polled_reading`.
