# A recovering host made the grid process drop a change

**How it showed.** A host on an empty disk had its new epoch, but not yet its record, when the grid process lost its data. After a power cut 2 s later the acknowledged change was gone.

**Cause.** The grid process took the host's epoch and saved it beside version 0. An epoch says that no earlier one has committed anything later, so the copies were taken for a change that was given up.

**Fix.** The host marks such devices in its answer. They go by their copies, and their epoch is taken only together with those.

**Tests.** `test_a_recovering_host_does_not_make_empty_data_pass_off_the_change_as_given_up`.
