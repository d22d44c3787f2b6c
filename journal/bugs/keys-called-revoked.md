# Keys that counted were called revoked

Found by following [the manual](../../docs/security.md) on real processes.

| what happened | cause | mend |
|---|---|---|
| `keys` said "revoked" of a drained host, whose credential still counted | One predicate meant both "need not be asked" and "is void" | They are apart, and `keys` says that the key counts until it is revoked |
| In a copy of the folder, it said so of a token that another copy had renewed in a rotation | It judged the holder by the folder's file | Only a holder whom the revocations name is "revoked" |
| A box that had left the boxes' table could not be revoked | `revoke` knew only the present machines | It knows left-out boxes too |

The tests are in `tests/keys/test_two_folders.py` and `test_box_keys.py`.
