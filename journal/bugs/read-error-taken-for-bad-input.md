# One read error kept a host or grid process down for good

**How it showed.** A test of the hosts made one read of `inverters.npz` or a ledger fail at a start. The process exited with 2, which a supervisor does not restart.

**Cause.** Those readers called an `OSError` bad input. Only the store of records waited for its file.

**Fix.** All share the store's wait: `store_unreadable` each second, and exit 1 after 30 tries. The file is not set aside, since it may be the only good copy.

**Test.** `tests/cluster/test_unreadable_data.py`.
