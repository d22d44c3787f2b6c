# A power cut left a run's secrets in its record for good

**Found by** a review of the fix for `clients/service-stop-leaves-secrets`. After SIGKILL to `run` and to its remover, the record kept `operator-key`, the tokens and the credentials.

**Cause.** Only those two processes removed them.

**Fix.** `check`, `report`, `replay` and the dashboard's audit now remove them too, also from a copy of a running record. The run leaves a note beside them, and locks it while it lives.
The note has a checksum of the cluster's plan, and no link is followed, because to remove the `operator-key` of a lasting cluster would be far worse than this bug.

**Left open.** They stay until one of those commands has opened the record. They open only the cluster that has died. Two ways to keep them out of the record were rejected, by reading:

- Links into a temporary folder. `zip -r` and `scp -r` follow links, and an operator outside a container or a service's private `/tmp` could not read the token.
- Links to `/proc/PID/fd`, which die with the run. A rotation cannot replace such a file whole, and once the number is reused, an archive would take in some other process's open file.

**Cost.** None measured.

**Tests.** `test_secrets_go_when_both_are_killed` asserts the removal by `check`, and is an expected failure for the time before. `test_a_run_takes_no_secret_of_a_lasting_cluster`.

## Links to memory, tried
A prototype moved `operator-key`, the tokens and `credentials/` to a folder that stood for a tmpfs, and left links. `token` and `rotate-keys` worked through them, and after a pretended power cut those secrets were gone. It was not kept:

- After SIGKILL to all processes, the record still led to every secret, since memory outlives them.
- After a rotation, each of the four processes had saved its new credential in its `data/`, inside the record. Those would need links too.
- The next `run` into that folder was refused for files that were not on its list.
- By its manual, systemd-logind empties a user's `/dev/shm` and runtime folder at logout. A run under `nohup` could then restart no host.

That is a risk to live runs, for secrets that open only a cluster that has died.
