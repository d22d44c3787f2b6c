"""A disk that is full, read-only or failing is no bad input: a supervisor must start the process again."""

import contextlib
import errno
from collections.abc import Iterator

from fairvolt.errors import InputError

_DISK_FAULTS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EROFS, errno.EIO)


@contextlib.contextmanager
def restart_on_disk_fault() -> Iterator[None]:
    """Exits with 1, where the command line would exit with 2."""
    try:
        yield
    except (InputError, OSError) as error:
        if any(isinstance(each, OSError) and each.errno in _DISK_FAULTS for each in (error, error.__cause__)):
            raise SystemExit(f"fairvolt: {error}") from error
        raise
