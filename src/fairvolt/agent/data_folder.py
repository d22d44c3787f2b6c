"""Whose data a folder holds. In format 1 the same file also had the agent's epoch and engagement."""

import contextlib
import glob
import json
import os
from pathlib import Path

from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import State, engagement_id
from fairvolt.control.registry.records import Engagement
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.errors import InputError, require_format
from fairvolt.files import sync
from fairvolt.logs import log
from fairvolt.user_notes import is_rehearsed, note, noted

FORMAT = 4  # the releases of formats 2 and 3 cannot read all that the records beside it hold
FILE_NAME = "agent.json"

_PROBED_IN_FORMAT_1 = ("var_sign", "quick_battery", "identity", "to_restore")
_UNKNOWN_REQUEST = b"format 1"
_OF = "-of-"


def owner_of(settings: AgentSettings) -> str:
    return f"{settings.id}{_OF}{settings.cluster}"


def refuse_a_second_cluster(folder: Path, settings: AgentSettings) -> None:
    """New settings on new data would drive the inverter without its deratings. So a box notes where its data is."""
    host, port = settings.inverter.address
    if is_rehearsed(host):
        return
    key = f"data of {settings.name} {host} {port} {settings.inverter.unit}".encode()
    for earlier in [] if (folder / FILE_NAME).exists() else noted([key]):
        if _cluster_of(earlier) not in (None, settings.cluster):
            raise InputError(
                f"{folder}: is new, and this box has run in another cluster, whose deratings and retirements are in "
                f"{earlier}. Prepare the boxes into their earlier folder, or remove that data to forget those"
            )
    with contextlib.suppress(OSError):  # its root may be read-only
        note(key, folder)


def claim_folder(folder: Path, owner: str) -> Inheritance:
    """What a file of format 1 says counts until `forget_inheritance`. Raises OSError."""
    path = folder / FILE_NAME
    if not path.exists():
        _refuse_if_left_behind(folder, owner)
    folder.mkdir(parents=True, exist_ok=True)
    try:
        fields = json.loads(path.read_bytes())
        require_format(path, fields["format"], *range(1, FORMAT + 1))
        if fields["owner"] != owner:
            raise InputError(f"{folder}: {_whose(str(fields['owner']), owner)}")
        if 1 < fields["format"] < FORMAT:
            with contextlib.suppress(OSError):  # a disk that is full takes no record either
                forget_inheritance(folder, owner)
        if fields["format"] > 1:
            return Inheritance()
        engaged, probed = fields["engaged"] is True, State(**{name: fields[name] for name in _PROBED_IN_FORMAT_1})
        engagement, last_id = Engagement(_UNKNOWN_REQUEST * engaged, engaged, probed.note()), fields.get("engage_id")
        return Inheritance(int(fields["epoch"]), engagement, engagement_id("engage", last_id) if last_id else "")
    except FileNotFoundError:
        pass
    except InputError:
        raise
    except (ValueError, TypeError, KeyError) as error:
        log("damaged_state", level="error", file=str(path), problem=repr(error))
        path.replace(path.with_name(f"damaged-{FILE_NAME}"))
    forget_inheritance(folder, owner)
    return Inheritance()


def forget_inheritance(folder: Path, owner: str) -> None:
    """Once its record has it. Or a released agent that lost that record would start engaged. Raises OSError."""
    path = folder / FILE_NAME
    with open(draft := path.with_suffix(".draft"), "w", encoding="utf-8") as file:
        json.dump({"format": FORMAT, "owner": owner}, file)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(folder)


def _cluster_of(folder: Path) -> str | None:
    with contextlib.suppress(OSError, ValueError, TypeError, KeyError):
        return str(json.loads((folder / FILE_NAME).read_bytes())["owner"]).partition(_OF)[2]
    return None


def _whose(found: str, owner: str) -> str:
    number, _, cluster = found.partition(_OF)
    if number != owner.partition(_OF)[0]:
        return "holds the data of another agent; give this one its own --data, and keep the order of devices.csv"
    return (
        "holds the data of another cluster, whose deratings and retirements another --data would forget. "
        "If these boxes were only prepared again, prepare them into their earlier folder, "
        f'or set `cluster = "{cluster}"` in the file'
    )


def _refuse_if_left_behind(folder: Path, owner: str) -> None:
    """An agent that is started from a newly prepared folder must not begin anew beside its earlier data."""
    if (agents := folder.absolute().parent).name != "agents":
        return
    for path in agents.parent.parent.glob(f"*/agents/{glob.escape(folder.name)}/{FILE_NAME}"):
        if json.dumps(owner).encode() in path.read_bytes():
            raise InputError(f"{folder}: is new, and this agent's data is in {path.parent}; move that here")
