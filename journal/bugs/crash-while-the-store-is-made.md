# A crash at a host's first start kept it from ever starting

**How it showed.** Of 300 processes that were killed while they made `records.sqlite`, 10 left a file that every later start refused as "attempt to write a readonly database". None of 300 does now.

**Cause.** SQLite switches a new file to its log through a journal. A crash leaves that behind, and only a writer may undo it. A start reads the file read-only, so as not to wait for a slow disk.

**Fix.** On that one error the file is read through a writing connection.

**Test.** `tests/durable/test_first_start.py`.
