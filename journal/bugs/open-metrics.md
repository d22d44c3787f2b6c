# Anybody could read a home's metrics, and scripts handed their token on

**Found by** the outside check of 0a5b6a60, in the manual (S8 and S10 of its inventory). `/metrics` needed no token, and the manual's `curl --location-trusted` sent the whole token to any host.

**Fix.** Off loopback, `/metrics` is judged like any other read.

The plain way to set up Prometheus is one job with `credentials_file: read-token`. That sends the token to every box every 5 s, so one stolen box could read every home again.
`fairvolt alerts` therefore writes a job for each machine, with the signature that the commands send, which only that machine takes. `fairvolt token NAME --at MACHINE` prints the same for scripts.

**Cost.** A watcher's folder needs a token. `alerts` must be repeated after a rotation or a reissue. A signature is checked once, and then remembered.

**Tests.** `tests/keys/test_closed_metrics.py`, and a real Prometheus in `tests/endless/test_sight.py`.
