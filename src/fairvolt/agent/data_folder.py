"""Whose data a folder holds. In format 1 the same file also had the agent's epoch and engagement."""

import json
import os
from pathlib import Path

from fairvolt.agent.state import State
from fairvolt.control.registry.records import Engagement
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.errors import InputError, require_format
from fairvolt.host.store_file import sync_folder
from fairvolt.logs import log

FORMAT = 2
FILE_NAME = "agent.json"

_PROBED_IN_FORMAT_1 = ("var_sign", "quick_battery", "identity", "to_restore")
_UNKNOWN_REQUEST = b"format 1"


def claim_folder(folder: Path, owner: str) -> Inheritance:
    """A file of format 1 stays as it is. What it says counts only until a record has an engagement. Raises OSError."""
    path = folder / FILE_NAME
    folder.mkdir(parents=True, exist_ok=True)
    try:
        fields = json.loads(path.read_bytes())
        require_format(path, fields["format"], 1, FORMAT)
        if fields["owner"] != owner:
            raise InputError(f"{folder}: holds the data of another agent or cluster; choose another --data")
        if fields["format"] == FORMAT:
            return Inheritance()
        engaged, probed = fields["engaged"] is True, State(**{name: fields[name] for name in _PROBED_IN_FORMAT_1})
        return Inheritance(int(fields["epoch"]), Engagement(_UNKNOWN_REQUEST * engaged, engaged, probed.note()))
    except FileNotFoundError:
        pass
    except InputError:
        raise
    except (ValueError, TypeError, KeyError) as error:
        log("damaged_state", level="error", file=str(path), problem=repr(error))
        path.replace(path.with_name(f"damaged-{FILE_NAME}"))
    with open(draft := path.with_suffix(".draft"), "w", encoding="utf-8") as file:
        json.dump({"format": FORMAT, "owner": owner}, file)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(folder)
    return Inheritance()
