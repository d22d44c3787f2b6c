# The operator's key can be replaced

**Problem.** Every badge, certificate, list of revocations and order rests on one key. If it leaked, the only remedy was a new cluster, which forgets every cut.

| option | verdict |
|---|---|
| A cold root above a working key | The fleets that exist have the working key as their root, and a root can leak too. Not built |
| One step: each machine gets a credential under the new key, with the old key's word for it | Two neighbors cannot link until both have theirs, which over a mesh takes minutes. Not built |
| Spread the new key as a fact, and go on without silent machines | One that returns could not check its neighbors' badges, so it would never hear that fact. Not built |
| **Three steps, each saved by every machine: learn of the key, get a credential under it, drop the old one** | Any two machines can link at every moment. The middle step is the rotation as it was |

The keys form a lineage, in which each signs the next. It rides in the credential, so it is kept in both the data and the machine's file. A credential without one has the same bytes as before.

- **Orders** under any key of the lineage are still admitted from peers, and only the API refuses them, for the reasons in [personal keys](personal-keys.md#a-revoked-persons-orders).
- **A box's records are sealed** under a key that was derived from the first operator's key. A replacement for that box must have the same, or its cut is lost. So each key of the lineage carries the first, wrapped. Whoever has the old key and a neighbor's box can thus still forge a record.
- **Revocations and frame keys** under the old key are dropped with it, since a thief could have signed the highest version.

Not solved: a thief who appoints a key of his own first. Machines keep the first successor that they hear of, and the command names those that refuse.

Tests: `tests/keys/test_replaced_key.py`.
