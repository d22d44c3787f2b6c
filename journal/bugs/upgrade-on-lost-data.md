# An upgrade on lost, damaged or old grid data lost installations and gave ids and epochs again

**How it showed.** A test of the operator's tools upgraded from 00ae572 with a truncated `inverters.npz`. An installed device was unknown, the next one got its id, and after a power cut its cut too. Epoch 1 was granted again, so with the right data put back every host was fenced. A backup from before the upgrade was refused, although the hosts had everything.

**Cause.** The record's installations were read only if the grid's own data showed an earlier release, and before any host was asked. Earlier releases reserved no epochs, and no reservation was taken for no run.

**Fix.** Once the hosts have answered, whatever an earlier release installed, and their ledger lacks, is taken from the record. If a host has the record of an id that is still unknown, nothing is installed and no name denied until the record is given, or that host is given up; then the id is skipped. A host that has a store but no measurement stands for 1,000 spent epochs. That is so on sound data too, since a disk cannot tell that it is old. It is a guess at a bound: a controller that an earlier release started more often than that, and that never changed, is known to the lost disk alone.

Taking every line of the record was the first plan. It would bring back an installation that was never acknowledged, after its name had been called free, so `run.json` lists the earlier ones. Skipping the id without waiting was the second: the right record could then never be put back, since devices stand in the order of their ids.

**Test.** From `test_installations_come_from_the_record_and_no_id_or_epoch_is_given_again` on, in `tests/cluster/test_grid_data.py`.

**Still open.** A device that was installed and never enrolled has no record on any host. If the grid process's data and its record are both lost, every remaining disk is as it would be without that installation, so no design can know of it.
