"""Each home's token. Only the page knows of them, so that thousands take no room in the fleet's revocations."""

import fcntl
import hashlib
import json
import secrets
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from fairvolt.errors import InputError, require_format
from fairvolt.saving import write_whole

FILE_NAME, FORMAT = "home-tokens.json", 1


class Home(NamedTuple):
    name: str
    devices: tuple[str, ...]


class HomeTokens:
    """The file has only their digests, so a copy of it opens no page."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / FILE_NAME
        self._read: tuple[object, dict[str, Home]] = None, {}

    def home_of(self, token: str) -> Home | None:
        return self._homes().get(_digest(token))

    def issue(self, homes: Mapping[str, Sequence[str]]) -> dict[str, str]:
        """Each earlier token for one of these homes or devices becomes void, as when a home is sold."""
        tokens = {name: secrets.token_urlsafe(18) for name in homes}
        self._replace({_digest(tokens[name]): Home(name, (*devices,)) for name, devices in homes.items()}, homes)
        return tokens

    def revoke(self, names: Collection[str]) -> None:
        if unknown := sorted({*names} - {home.name for home in self._homes().values()}):
            raise InputError(f"{unknown[0]!r}: no home of that name has a token")
        self._replace({}, names)

    def _replace(self, new: Mapping[str, Home], names: Collection[str]) -> None:
        devices = {device for home in new.values() for device in home.devices}
        with self._path.with_suffix(".lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            homes = self._homes().items()
            kept = {key: home for key, home in homes if home.name not in names and devices.isdisjoint(home.devices)}
            write_whole(self._path, json.dumps({"format": FORMAT, "homes": {**kept, **new}}).encode(), secret=True)

    def _homes(self) -> dict[str, Home]:
        try:
            found = self._path.stat()
            if (edition := (found.st_ino, found.st_mtime_ns, found.st_size)) != self._read[0]:
                fields = json.loads(self._path.read_bytes())
                require_format(self._path, fields["format"], FORMAT)
                self._read = edition, {key: Home(name, (*own,)) for key, (name, own) in fields["homes"].items()}
        except FileNotFoundError:
            return {}
        except InputError:
            raise
        except (ValueError, TypeError, KeyError, AttributeError):
            raise InputError(f"{self._path}: is damaged; restore it, or remove it and issue new tokens") from None
        return self._read[1]


def _digest(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()
