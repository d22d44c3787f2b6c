# A read of `/metrics` failed while a host took in a device

**Found by** a tester, who scraped hosts during installations.

**How it showed.** The read failed, and the host logged a `ValueError`.

**Cause.** The HTTP thread counted the controllers from the node's arrays, while the control loop was replacing those with longer ones.

**Fix.** The control loop counts them four times a second, and the page shows that count.

**Test.** `tests/cluster/test_api_beside_the_loop.py`.
