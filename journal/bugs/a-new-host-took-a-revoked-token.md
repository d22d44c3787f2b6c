# A new host took a token that was revoked before its start

Hosts learn of revocations from their peers, and a host with no devices has none. So one that was prepared before a `revoke` and started after it took that token until its handover.

It now asks the serving hosts for `/v1/keys`, which its own credential may read, until two have answered. Until then it refuses changes, as any host does after a start. The lists are signed, so it need not trust who gives them.
Introductions on the wire carry the same lists, but a running host answers only those of its peers, and may not know of the new one yet.
