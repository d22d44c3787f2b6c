# A damaged records.sqlite

**Problem.** Only two of SQLite's error codes counted as damage, and only at the start. Other damage made every change fail for ever, or stopped the
host, or lost copies without a word, so that nobody restored them.

A file of 180 records, damaged at random, then opened and written to:

| damage | code | whole | loss known | loss unnoticed | writes fail | host exits |
|---|---|---|---|---|---|---|
| cut, at 500 lengths | 870f34c | 0 | 394 | 105 | 1 | 0 |
| | now | 0 | 500 | 0 | 0 | 0 |
| each of the header's 800 bits | 870f34c | 538 | 209 | 0 | 22 | 31 |
| | now | 409 | 391 | 0 | 0 | 0 |
| one bit in use, 1,000 times | 870f34c | 29 | 169 | 789 | 11 | 2 |
| | now | 8 | 992 | 0 | 0 | 0 |

The reported faults were the rare ones. The common one was silent: a record failed its checksum and was dropped, and the disk still counted as kept.

So the list was turned round. Every error is damage unless it is known not to be the file's fault (locked, full, no permission), and the file is
checked at each start: header, schema, SQLite's own check, and each record's checksum. That leaves the holder's id, which the checksum does not cover.

| option | verdict |
|---|---|
| A checksum column | Needs format 2 and a migration, and misses a row that has vanished. |
| One checksum for the table | Twins may share a file, and would spoil each other's. |
| **An index that repeats each key** | Chosen. SQLite's check compares it with the table, and the format stays 1. |

A flipped format number looks like a later version's file, which must not be replaced. It counts as damage if the schema and every record are ours.

Records that still pass their checksums go into the new file. They are as safe as an old disk's, and on a single host they are the only copies.
A file that fails while the host runs is written again from memory.
