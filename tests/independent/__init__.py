"""A check of the promises from outside: it runs the `fairvolt` command and imports only its model inverters."""

import os

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # threads slow the sparse solves a hundredfold on a busy machine
