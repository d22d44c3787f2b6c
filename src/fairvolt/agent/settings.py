"""All that an agent is told, and its file."""

import json
import math
import tomllib
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fairvolt.control.orders import signatures
from fairvolt.control.registry.placement import Placement
from fairvolt.control.rules import stored_rule
from fairvolt.control.settings import Fleet, WireMap, blank_settings
from fairvolt.errors import InputError
from fairvolt.keys.credential import Credential, credential_in
from fairvolt.units import SENSOR, TICK_S, Array
from fairvolt.wire.addresses import HOST_PORT, MOST_HOSTS, Address, address_text, parse_address
from fairvolt.wire.datagram import KEY_BYTES
from fairvolt.wire.group import parse_group

FORMAT = 1
MODBUS_PORT = 502

_REQUIRED = ("id", "kind", "poll_s")
_FOR_INSTALLERS = ("soc_target", "most_spill", "most_kvar", "band_pu")
_VOUCHED = ("only_client", "no_backup", "no_export_limit")
_PUBLIC_KEY = "operator_public_key"


class Neighbor(NamedTuple):
    id: int
    address: Address


@dataclass(frozen=True)
class InverterAccess:
    address: Address
    unit: int
    nominal_v: float
    revert_s: int  # how long a command outlives its last write
    # -1 lets an inverter with a reversed meter be read rightly: set it for those alone, since it is wrong for all
    # others. No gain was measured, and it has no journal entry.
    meter_var_sign: int = 1  # -1 if its meter shows absorbed vars as positive
    # What no register shows, and only an installer can vouch for. Each lets one kind of battery give its kW, and is
    # off because it is unsafe if untrue. journal/decisions/batteries-that-no-timer-protects.md
    # True stands for the box's first inverter, and a serial number or a whole identity for the one that has it.
    only_client: bool | str = False  # nothing else can ever poll it
    no_backup: bool | str = False  # it never carries its home off the grid
    # Likewise. It lets a roof spill, and give all that a derate leaves it. journal/bugs/bug-agent-export-limit.md
    no_export_limit: bool | str = False  # or none that a Modbus limit outranks


@dataclass(frozen=True)
class AgentSettings:
    cluster: str
    name: str
    control: str
    seed: int
    key: bytes = field(repr=False)  # this and the token are the whole cluster's, and empty if it has a credential
    token: str = field(repr=False)
    listen: Address
    inverter: InverterAccess
    controller: Array  # one row of SETTINGS. Its id is also the agent's number on the wire
    neighbors: list[Neighbor]
    relays: list[int]
    mesh_size: int  # of the agents that the radio joins it to, itself included
    # Waking every 0.5 s took 3.4 to 4.1% of a core, against 4.3 to 4.8%. Off because the longest spell rose from 2.5 to
    # 3.0 s to 3.4 to 3.7 s. Use it only on a box that is short of processor time. journal/decisions/pilot-rig.md
    wake_s: float = TICK_S  # it steps the ticks of this long at once, which saves processor time and delays the radio
    maps: tuple[WireMap, ...] = ()  # one, where line switches concern it
    broadcast: Address | None = None  # that reaches every box in range, if its network has one
    operator_public_key: bytes = b""  # without it, as from an earlier release, it takes no orders
    zones: tuple[str, ...] = ()  # their names, for metrics and logs
    credential: Credential | None = None  # none from an earlier release
    roster: str = ""  # drawn by the last `prepare` that gave the pilot another box

    @property
    def id(self) -> int:
        return int(self.controller["id"][0])

    @property
    def poll_s(self) -> float:
        return float(self.controller["poll_s"][0])

    def fleet(self) -> Fleet:
        ids = sorted(neighbor.id for neighbor in self.neighbors)
        own = self.controller.copy()
        own["has_own_curve"] = False  # it is the driver that lets go of a real inverter, so its controller never does
        return Fleet(own, np.array([ids], np.uint32), np.array([self.relays], np.uint32), maps=self.maps)

    def placement(self) -> Placement:
        return Placement(np.array([self.id]), self.fleet().neighbors.astype(np.int32), self.mesh_size, backups=0)


def usual_revert_s(poll_s: float) -> int:
    """A command must outlast one poll that fails."""
    return math.ceil(2 * poll_s + 0.5)


def settings_text(settings: AgentSettings) -> str:
    inverter = settings.inverter
    top = {name: getattr(settings, name) for name in ("cluster", "name", "control", "seed", "mesh_size", "wake_s")}
    own = settings.credential
    secrets = {"credential": own.text()} if own else {"token": settings.token, "key": settings.key.hex()}
    top |= {"broadcast": address_text(settings.broadcast)} if settings.broadcast else {}
    top |= {"roster": settings.roster} if settings.roster else {}
    top["zones"] = list(settings.zones)
    tables = {
        "": {"format": FORMAT, **top, "listen": address_text(settings.listen), **secrets},
        "\n[inverter]\n": vars(inverter) | {"address": address_text(inverter.address)},
        "\n[neighbors]\n": {str(id_): address_text(address) for id_, address in settings.neighbors},
        "\n[controller]\n": {"relays": settings.relays, **_worth_writing(settings.controller[0])},
    }
    if settings.operator_public_key:
        tables[""][_PUBLIC_KEY] = settings.operator_public_key.hex()
    if settings.maps:
        tables["\n[wires]\n"] = {"map": settings.maps[0].text()}
    lines = (title + "".join(f"{key} = {_toml(value)}\n" for key, value in t.items()) for title, t in tables.items())
    return "# For `fairvolt agent`. It holds this box's secrets: keep it private.\n" + "".join(lines)


def _worth_writing(controller: np.void) -> dict[str, Any]:
    """What the reader would fill in is left out, unless an installer may want to change it."""
    blank, names = blank_settings(1)[0], controller.dtype.names or ()
    optional = [name for name in names if name not in (*_REQUIRED, *_FOR_INSTALLERS)]
    unset = [name for name in optional if blank[name].tobytes() == controller[name].tobytes()]
    return {name: controller[name] for name in names if name not in unset}


def read_settings(path: Path) -> AgentSettings:
    try:
        top = _Table(tomllib.loads(path.read_text(encoding="utf-8-sig")), "")
        if (found := top.take("format", int)) != FORMAT:
            raise InputError(f"has format {found}, and this fairvolt reads only {FORMAT}")
        return _parsed(top)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: cannot be read: {error}") from error


class _Table:
    def __init__(self, values: dict[str, Any], title: str) -> None:
        self.values, self._title = values, title

    def take(self, key: str, kind: type, good: Callable[[Any], bool] = lambda value: True, wanted: str = "") -> Any:
        value = self.values.pop(key, None)
        if value is None:
            raise InputError(f"`{self._title}{key}` is missing")
        value = float(value) if kind is float and type(value) is int else value
        if type(value) is not kind or not good(value):
            raise InputError(f"`{self._title}{key}` must be {wanted or 'of type ' + kind.__name__}")
        return value

    def number(self, key: str, kind: type, low: float, high: float) -> Any:
        wanted = f"a {'whole ' * (kind is int)}number from {low:g} to {high:g}"
        return self.take(key, kind, lambda value: low <= value <= high, wanted)

    def address(self, key: str, default_port: int) -> Address:
        return parse_address(self.take(key, str), default_port, f"`{self._title}{key}`")

    def key(self, key: str, size: int) -> bytes:
        return bytes.fromhex(self.take(key, str, lambda text: len(text) == 2 * size, f"{2 * size} hex digits"))

    def vouching(self, key: str) -> bool | str:
        kind = bool if type(self.values[key]) is bool else str
        wanted = "true or false, or its inverter's serial number in quotes"
        return self.take(key, kind, lambda value: kind is bool or value.lower() not in ("", "true", "false"), wanted)

    def table(self, key: str) -> "_Table":
        return _Table(self.take(key, dict), f"{key}.")

    def finish(self) -> None:
        if self.values:
            raise InputError(f"there is no setting `{self._title}{next(iter(self.values))}`")


def _parsed(top: _Table) -> AgentSettings:
    inverter, neighbors, controller = (top.table(name) for name in ("inverter", "neighbors", "controller"))
    if not all(id_.isdecimal() and int(id_) < MOST_HOSTS for id_ in neighbors.values):
        raise InputError("`neighbors` must give an address for each neighbor's id")
    relays = controller.take("relays", list, lambda zones: all(type(z) is int and 0 <= z < 2**16 for z in zones))
    row = _controller_row(controller)
    settings = AgentSettings(
        **{name: top.take(name, str, bool, "text") for name in ("cluster", "name")},
        **_secrets(top, int(row["id"][0])),
        control=stored_rule(top.take("control", str, bool, "text")),
        seed=top.take("seed", int),
        listen=top.address("listen", HOST_PORT),
        inverter=InverterAccess(
            inverter.address("address", MODBUS_PORT),
            inverter.number("unit", int, 0, 255),
            inverter.number("nominal_v", float, 50, 50_000),
            inverter.number("revert_s", int, math.ceil(2 * row["poll_s"][0]), 600),
            inverter.take("meter_var_sign", int, lambda sign: abs(sign) == 1, "1 or -1"),
            **{key: inverter.vouching(key) for key in _VOUCHED if key in inverter.values},
        ),
        controller=row,
        neighbors=[Neighbor(int(id_), neighbors.address(id_, HOST_PORT)) for id_ in [*neighbors.values]],
        relays=relays,
        mesh_size=top.number("mesh_size", int, 1, MOST_HOSTS),
        zones=tuple(map(str, top.take("zones", list))) if "zones" in top.values else (),
        roster=top.take("roster", str) if "roster" in top.values else "",
        wake_s=top.number("wake_s", float, TICK_S, 1),
        maps=(_wire_map(top.table("wires")),) if "wires" in top.values else (),
        broadcast=parse_group(top.take("broadcast", str), "`broadcast`") if "broadcast" in top.values else None,
        operator_public_key=top.key(_PUBLIC_KEY, signatures.KEY_BYTES) if _PUBLIC_KEY in top.values else b"",
    )
    for table in (top, inverter, controller):
        table.finish()
    return settings


def _secrets(top: _Table, device: int) -> dict[str, Any]:
    if "key" in top.values:
        return {"key": top.key("key", KEY_BYTES), "token": top.take("token", str, bool, "text")}
    text = top.take("credential", str)
    try:
        credential = credential_in(text)
    except ValueError:
        raise InputError("`credential` is damaged; `fairvolt reissue` writes it again") from None
    if credential.number != device or not credential.frame_key:
        raise InputError(f"`credential` is that of {credential.name}, and this is agent-{device}")
    return {"key": b"", "token": "", "credential": credential}


def _wire_map(table: _Table) -> WireMap:
    from fairvolt.commissioning.map_text import read_map  # most boxes have no use for it

    return read_map(table.take("map", str))


def _controller_row(table: _Table) -> Array:
    """Settings that a later version has added keep their defaults."""
    row = blank_settings(1)
    for name in [name for name in row.dtype.names or () if name in table.values or name in _REQUIRED]:
        try:
            value = np.array(table.values.pop(name))
            if value.shape != row[name][0].shape or value.dtype.kind not in "bif":
                raise ValueError
            row[name][0] = value.tolist()
        except (KeyError, ValueError, OverflowError):
            raise InputError(f"`controller.{name}` is missing, or not as `fairvolt prepare` wrote it") from None
    if row["kind"][0] > SENSOR or row["id"][0] >= MOST_HOSTS:
        raise InputError("`controller.kind` or `controller.id` is not as `fairvolt prepare` wrote it")
    if not np.float32(TICK_S) <= row["poll_s"][0] <= 60:
        raise InputError(f"`controller.poll_s` must be from {TICK_S} to 60")
    if not all(0 <= row[name][0] < np.inf for name in ("kva", "kw", "kwh", "ramp_kw_s", "soc_min", "soc_max")):
        raise InputError("the controller's ratings must be numbers, and not negative")
    return row


def _toml(value: Any) -> str:
    if isinstance(value, str):
        return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
    if isinstance(value, list | np.ndarray):
        return f"[{', '.join(map(_toml, value))}]"
    return str(value).lower()
