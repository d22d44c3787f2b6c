# Whose file is it?

## The problem
Five commands each had their own idea of what they might delete, and each idea was a list of names: whatever lay under
`scenario/` in a folder with a `run.json` was ours. A name says nothing of who wrote the file last. So
`simulate R/scenario --out R` erased the user's edits, a second `import` erased a hand-made `devices.csv`, and `run --out X`
erased a prepared `X/cluster` with its key, under running hosts.

## Options
| way to know | why not, or what it costs |
|---|---|
| never replace anything | safe, but the docs promise that a rerun replaces its record, and every script relies on it |
| always move the old aside | loses nothing, but a loop of runs fills the disk at 370 MB each |
| time of last change against that of `run.json` | `cp -r`, `git checkout` and unzipping all reset it, in either direction |
| a checksum inside each file | fine for HTML; CSV, TOML and JSON lines have no place for one that users' tools would leave alone |
| extended attributes | lost by most copies and some file systems |
| **a list of checksums in the folder** | one hidden file, and one pass over what is written |

The list is appended to *before* each file appears, by whichever process wrote it, so it is right after a kill too. A list
written at the end would have made every killed run's folder unusable. Logs and databases grow, so they are listed by
pattern until the run ends and get their checksums then. A file over 1 MB whose size and time are as listed is not read
again; a small one always is, since an edit can fall within the clock's resolution.

The list only ever answers "is this file ours?". What to remove comes from the command's own names, so a list in a
record that someone sent cannot point outside it, and `simulate X --out X` does not remove what `import` wrote in `X`.

## The lock
`flock` on the list: exclusive while files are replaced, shared while a run writes or `check` reads. The kernel lets go
when a process dies, so no lock is ever stale. We first meant to lock the folder itself, but the grid processes already
take turns with that lock, and on NFS an exclusive lock needs a file that is open for writing.

## Refuse, or set aside?
Where the user named the place, refusing costs one retyped option. `check` has no other place for `summary.json`, and an
edited verdict must not block a true one, so files worked out from a record are moved to `earlier-N/`. Folders from before
the list are moved aside whole, once: any guess about them could lose an edit, and refusing would stop every existing script.
An unfinished one is refused, since it took no lock and may be running.

## Wrong guesses
- Drafts began with a dot "because Parquet readers skip those". PyArrow does; DuckDB and Polars do not. They now lie outside the table's folder.
- The launcher removed the key and token in a `finally`. A launcher that is killed runs none. A shell that waits on a pipe from it now does the removing.
- Catching every exception did not keep lack of memory from exiting with 1: under `ulimit -v 680000`, OpenBLAS calls C's `exit(1)` itself. A C exit handler now turns that into 3.
- `check` on an earlier record made one `earlier-N` for each file it replaced. The first folder with room is now reused.
