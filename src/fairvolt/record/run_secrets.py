"""People share records, so the secrets of a run's cluster last only as long as it runs."""

import fcntl
import hashlib
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

# The run locks this file. It has a checksum of the cluster's plan, so that no cluster prepared there later loses keys.
_NOTE = ".secrets-of-a-run"
_SECRETS = "token read-token operator-key credentials tokens .*token.draft data/*/*credential data/*/.credential.draft"
# It waits until its input closes, so the secrets also go if the launcher is killed. systemd signals every process.
_REMOVE = f'trap "" TERM HUP INT; read _; cd "$0" && rm -rf -- {_SECRETS} && rm -f {_NOTE}'


def mark_as_passing(cluster: Path) -> None:
    (cluster / _NOTE).write_bytes(_checksum(cluster))


@contextmanager
def removed_afterwards(cluster: Path) -> Iterator[None]:
    with (cluster / _NOTE).open("rb") as note:
        fcntl.flock(note, fcntl.LOCK_SH)
        remover = subprocess.Popen(_remover(cluster), stdin=subprocess.PIPE, process_group=0)
        try:
            yield
        finally:
            remover.communicate()
            if remover.returncode:  # it was killed
                _remove(cluster)


def remove_if_left(cluster: Path) -> None:
    """By a power cut, or in a copy of a running record."""
    with suppress(OSError):
        has_links = any(path.is_symlink() for path in (cluster, cluster / "data", *cluster.glob("data/*")))
        if (cluster / _NOTE).is_file() and not has_links:
            with (cluster / _NOTE).open("r+b") as note:
                fcntl.flock(note, fcntl.LOCK_EX | fcntl.LOCK_NB)
                if note.read() == _checksum(cluster):
                    _remove(cluster)


def _remover(cluster: Path) -> list[str]:
    return ["sh", "-c", _REMOVE, str(cluster.absolute())]


def _remove(cluster: Path) -> None:
    subprocess.run(_remover(cluster), stdin=subprocess.DEVNULL, process_group=0, check=False)


def _checksum(cluster: Path) -> bytes:
    return hashlib.sha256((cluster / "cluster.json").read_bytes()).hexdigest().encode()
