# Python warned that a process with threads forks

On Python 3.15.0 with warnings shown, as under pytest or `-W default`, `simulate`, `compare` and `run` printed "This process is multi-threaded, use of fork() may lead to deadlocks". A hook listed the threads at every fork of those, and of `check`, `report` and `validate`.

| thread | can a worker wait for it? |
|---|---|
| jemalloc's, from `import pyarrow`, and one that Arrow starts to read a CSV file | No. Both libraries have their own handlers for a fork |
| A worker's reader, when that worker forks a consumer | No. The child uses neither its queue nor its socket |
| The dashboard's, while `run` forks its closing audit; or any thread of a user's program | **Yes.** If it is loading a kernel it holds Numba's lock, which the worker then never gets |

The last was shown by a test, and is mended: a fork now waits for that lock. The warning is then dropped for our own workers alone, since it would otherwise come with every run.

- `JE_ARROW_MALLOC_CONF=background_thread:false` removed jemalloc's thread, but the warning stayed, for the reader's.
- Not tried: `forkserver`. Workers would import and load everything again, users' scripts would need a main guard, and a rule that is defined in a notebook could not reach them.

**Still possible.** A thread of a user's program may hold a lock of its own that the user's rule takes, or be halfway through an import that a worker needs. `jobs=1` forks no worker.
