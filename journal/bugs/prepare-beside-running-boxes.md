# `prepare --agents` began a new cluster while the listed boxes ran

A second operator had the tables but not the folder. `prepare` exited with 0, and a box that was started on the new file and new data had lost its cut.
It had looked only at files: beside `--out`, the table and the scenario, and in this user's notes.

It now calls every listed `agent` address, 200 at a time, with a `HEAD` request that carries no secret. Every release answers with `Server: fairvolt`, also when it refuses.
With an earlier folder it makes a TLS handshake instead, and refuses a box whose certificate that folder's authority has not signed. That catches the folder of a rehearsal, which had the same effect. `--new` skips both.

| option | why not |
|---|---|
| Always need `--new` for a new cluster | Every first `prepare` in the manual would fail, and people would learn to type `--new` without reading |
| Refuse if an address is silent | Boxes are prepared before they are installed |

**Still open.** Boxes that are all off, or that this machine cannot reach, look like boxes that do not exist yet. Each still refuses the new file on its old data, and says how to go on.
