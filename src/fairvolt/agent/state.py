"""What an agent remembers through a restart, in place of the inverter, which remembers nothing for it."""

import json
import os
import threading
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from fairvolt.errors import InputError, require_format
from fairvolt.host.store_file import sync_folder
from fairvolt.logs import log

FORMAT = 1
FILE_NAME = "agent.json"


@dataclass(frozen=True)
class State:
    owner: str
    epoch: int = 0
    version: int = 0  # of the record in force
    caught_up: bool = False  # its neighbors have vouched for `version` since this disk was new
    engaged: bool = False
    var_sign: int = 1  # of the inverter's commands
    quick_battery: bool = False
    identity: str = ""  # of the inverter that was probed
    # Set from before the first write until the inverter is handed back: [model, point, value], as they were found.
    to_restore: list[list[Any]] | None = None
    engage_id: str = ""


class StateFile:
    may_write = True  # to the inverter, at this instant
    allowed_share = 1.0  # of its kva and kw; 0 if it is retired

    def __init__(self, folder: Path, owner: str) -> None:
        self._path, self._lock = folder / FILE_NAME, threading.Lock()
        self.now = self._read() or State(owner)
        if self.now.owner != owner:
            raise InputError(f"{folder}: holds the data of another agent or cluster; choose another --data")

    def save(self, **changes: Any) -> None:
        """`now` changes once the disk has synced. Raises OSError."""
        with self._lock:
            state, draft = replace(self.now, **changes), self._path.with_suffix(".draft")
            with open(draft, "w", encoding="utf-8") as file:
                json.dump({"format": FORMAT, **asdict(state)}, file)
                file.flush()
                os.fsync(file.fileno())
            draft.replace(self._path)
            sync_folder(self._path.parent)
            self.now = state

    def _read(self) -> State | None:
        try:
            fields = json.loads(self._path.read_bytes())
            require_format(self._path, fields.pop("format"), FORMAT)
            return State(**fields)
        except FileNotFoundError:
            return None
        except (ValueError, TypeError, KeyError, AttributeError) as error:
            if isinstance(error, InputError):
                raise
            log("damaged_state", level="error", file=str(self._path), problem=repr(error))
            self._path.replace(self._path.with_name(f"damaged-{FILE_NAME}"))
            return None
