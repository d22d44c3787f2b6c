"""The folder that `fairvolt prepare` writes. A machine needs only its own part of it."""

import codecs
import copy
import json
import math
import re
import secrets
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from itertools import islice
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

from fairvolt.control.orders import signatures
from fairvolt.control.rules import stored_rule
from fairvolt.errors import InputError, require_format
from fairvolt.keys.credential_file import write_secret
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.store import SHARED_KEY, KeyStore
from fairvolt.saving import write_whole
from fairvolt.wire.addresses import Address, Addresses, grid_number, read_addresses
from fairvolt.wire.cells import Cells
from fairvolt.wire.installed import read_installed
from fairvolt.wire.moves import Moves
from fairvolt.wire.placed_digests import has_moves, has_placement, is_as_written
from fairvolt.wire.text_digest import text_digest
from fairvolt.wire.zones import Zone, read_zones

if TYPE_CHECKING:
    from fairvolt.keys.authority import Authority

FORMAT, EDITIONS_FORMAT = 1, 3  # a release that notes no edition's id must not run one that has it. In 2 none has
CELLS_FORMAT = 4  # a release that knows no cells would count other quorums
FOLLOWING = "next"  # has the placement that a handover brings in
PRIVATE_KEY, PUBLIC_KEY = "operator-key", "operator-key.pub"
_OF_ANOTHER_EDITION = "does not go with the cluster.json beside it; copy the cluster's folder again"
_JSON_STRING = re.compile(rb'"(?:[^"\\]+|\\.)*+"')
_OPTIONAL_TABLES = "switches.csv", "circuit.npz"  # of a scenario: they count if they are there


class ClusterFolder:
    def __init__(self, path: Path, addresses_path: Path | None = None, is_following: bool = False) -> None:
        self.path, self.placed_path = path, path / FOLLOWING if is_following else path
        self.plan_path = self.placed_path / "cluster.json"
        self.moves_path = self.placed_path / "moves.npz"
        self.addresses_path = addresses_path or path / "addresses.txt"
        self.placement_path = self.placed_path / "placement.json"
        self.scenario_path = path / "scenario"
        self.live_events_path = path / "host-events.jsonl"
        self.keys = KeyStore(path)
        self.through: list[str] = []  # as `--through` gave them
        self._pinned: dict[Path, bytes] = {}
        self._seen_by: tuple[str, int] | None = None

    def seen_by(self, role: str, index: int) -> "ClusterFolder":
        """By that process: the plan has its cell's placement, and the handover of other cells is none."""
        own = copy.copy(self)
        own._seen_by = role, index
        return own

    def of_whole_fleet(self) -> "ClusterFolder":
        whole = copy.copy(self)
        whole._seen_by = None
        return whole

    def pinned(self) -> "ClusterFolder":
        """As it is now, whatever `handover` replaces later. That begins with the plan, so the plan is read last."""
        now = copy.copy(self)
        now._pinned, later = {}, self._as_following()
        for path in (self.placement_path, later.placement_path, later.plan_path, self.plan_path):
            with suppress(OSError):
                now._pinned[path] = path.read_bytes()
        return now

    def as_kept_in(self, copied: Path) -> "ClusterFolder":
        """With that copy's edition, and its own secrets."""
        kept = ClusterFolder(copied)
        kept.keys = self.keys
        return kept

    def share_path(self, host: int) -> Path:
        return self.placed_path / "shares" / f"host-{host}.npz"

    def grid_share_path(self, grid: int) -> Path:
        return self.placed_path / "shares" / f"grid-{grid}.npz"

    def data_path(self, role: str, index: int) -> Path:
        return self.path / "data" / f"{role}-{index}"

    def plan(self) -> dict[str, Any]:
        try:
            plan = json.loads(self._read(self.plan_path))
            found = plan["format"]
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise InputError(f"{self.plan_path}: cannot be read ({error}); `fairvolt prepare` writes it") from error
        require_format(self.plan_path, found, FORMAT, 2, EDITIONS_FORMAT, CELLS_FORMAT)
        plan = (
            {"edition": 0, "placement": 0, "spare": [], "last_id": -1, "passed_over": []}
            | {"edition_ids": {}, "coming_placement": 0, "changed_limits": {}}
            | plan
            | {"control": stored_rule(plan["control"])}
        )
        return plan if (cell := self._cell_in(plan)) is None else plan_of_cell(plan, cell)

    def cells(self) -> Cells:
        return Cells.in_plan(self.plan())

    def following(self) -> "ClusterFolder | None":
        """As it is after its handover, if this edition has one."""
        return self._later(is_own=True) if self.placed_path == self.path else None

    def after_other_cells(self) -> "ClusterFolder | None":
        """As it is after this edition's handover, if that leaves the process's own cell alone."""
        return self._later(is_own=False)

    def _later(self, is_own: bool) -> "ClusterFolder | None":
        """Copying may have left an earlier edition's behind."""
        later = self._as_following()
        plans = [self.plan(), later.plan()] if later.plan_path.exists() else []
        is_current = len({(plan["edition"], edition_id(plan, plan["edition"])) for plan in plans}) == 1
        return later if is_current and _is_moved(plans[1]) == is_own else None

    def moves(self) -> Moves | None:
        """Those that have led to this placement, if this edition has brought it in."""
        if self.placed_path == self.path or not _is_moved(plan := self.plan()):
            return None
        if not has_moves(plan, moves := Moves.read(self.moves_path, self.cells())):
            raise InputError(f"{self.moves_path}: {_OF_ANOTHER_EDITION}")
        return moves

    def in_own_cell(self) -> tuple[dict[int, Address], dict[int, Address]]:
        """The hosts that have devices, and the grid processes, by number on the wire."""
        addresses, number = self.addresses(), self._cell_in(plan := self.plan())
        cell = Cells.one(plan["hosts"], plan["grids"])[0] if number is None else Cells.in_plan(plan)[number]
        hosts = {host: addresses.hosts[host] for host in cell.hosts if host not in addresses.spare}
        return hosts, {grid_number(grid): addresses.grids[grid] for grid in cell.grids}

    def addresses(self) -> Addresses:
        path, plan = self.addresses_path, self.plan()
        found = read_addresses(path)
        if (len(found.hosts), len(found.grids)) != (plan["hosts"], plan["grids"]):
            raise InputError(
                f"{path}: lists {len(found.hosts)} hosts and {len(found.grids)} grid processes, "
                f"but the cluster was prepared for {plan['hosts']} and {plan['grids']}. "
                "If a `prepare` was cut short in this folder, repeat it"
            )
        return replace(found, spare=frozenset(plan["spare"]))

    def write_placement(self, names: list[str], hosts: list[int]) -> None:
        self.placement_path.write_text(json.dumps(dict(zip(names, hosts, strict=True)), indent=0), encoding="utf-8")

    def placement(self) -> dict[str, int]:
        """The host of each device, by name."""
        try:
            return json.loads(self._read(self.placement_path))
        except (OSError, ValueError) as error:
            raise InputError(f"{self.placement_path}: cannot be read: {error}") from error

    def placement_as_written(self) -> bytes:
        """The file, if it is just as `prepare` wrote it for this plan, and otherwise nothing."""
        with suppress(OSError):
            if is_as_written(self.plan(), content := self._read(self.placement_path)):
                return content
        return b""

    def device_names(self) -> Iterator[str]:
        """Those of the placement, a few at a time. 0a5b6a60 may have left blanks."""
        found = _JSON_STRING.finditer(self._read(self.placement_path))
        while some := [each[0] for each in islice(found, 1000)]:
            yield from map(str.strip, json.loads(b"[%s]" % b",".join(some)))

    def require_placement(self, grid: int) -> None:
        """With another one, that grid process would send measurements to hosts that do not have the devices."""
        if not (self.placement_as_written() or has_placement(self.plan(), self.placement(), grid)):
            raise InputError(f"{self.placement_path}: {_OF_ANOTHER_EDITION}")

    def absent(self) -> set[int]:
        """The places of the boxes that are prepared, but not yet installed."""
        installed = read_installed(self.path)
        return {at for name, at in self.placement().items() if name not in installed.devices} if installed else set()

    def zones(self) -> dict[str, Zone]:
        """Without those."""
        absent, zones = self.absent(), read_zones(self.path)
        if not absent:
            return zones
        places = self.placement()
        return {
            name: Zone(
                number,
                {each: id_ for each, id_ in ids.items() if places[each] not in absent},
                sorted({*hosts} - absent),
            )
            for name, (number, ids, hosts) in zones.items()
        }

    def edition_of_files(self, *keys: Path | None) -> dict[Path, int]:
        """A handover brings other hosts, an installation more boxes, and a rotation other keys. Each changes this."""
        files = (path for path in self.path.iterdir() if path.suffix not in (".jsonl", ".log") and path.is_file())
        return {path: _written_ns(path) for path in (*files, *filter(None, keys))}

    def placement_written_ns(self) -> int:
        return _written_ns(self.placement_path)

    def scenario_digests(self) -> dict[str, str]:
        """By file name. What an editor may change unasked makes no difference."""
        return {path.name: text_digest(path) for path in sorted(self.scenario_path.iterdir())}

    def scenario_stamps(self, digests: dict[str, str]) -> dict[str, list[int]]:
        """By digest, the size and time of the file that has it."""
        return {digest: _stamp(self.scenario_path / name) for name, digest in digests.items()}

    def scenario_edit(self, at_a_glance: bool = False) -> str:
        """What to tell a user who has edited the scenario since `prepare`, if one has.

        `at_a_glance` it does not read a file whose size and time are still those that `prepare` left.
        """
        digests = (plan := self.plan()).get("scenario_digests", {})
        stamps = plan.get("scenario_stamps", {}) if at_a_glance else {}
        for name in _OPTIONAL_TABLES if digests else ():
            if name not in digests and (path := self.scenario_path / name).exists():
                return f"{path}: is no part of this edition, and may be left from an earlier one; remove it"
        for name, digest in digests.items():
            path = self.scenario_path / name
            if self.scenario_path.is_dir() and stamps.get(digest) != _stamp(path) and text_digest(path) != digest:
                return (
                    f"{path}: is unreadable or was edited after `fairvolt prepare`, and the hosts' shares are of the "
                    "scenario as it was. Put it back. To change the network, prepare again from an edited copy; to "
                    "change the devices, use `enroll`, `retire` and `set-capacity`"
                )
        return ""

    def machines(self) -> list[Machine]:
        """In the order of their addresses: hosts or boxes, and then grid processes."""
        if not (addresses := self.addresses()).grids:
            bases, at = self.plan()["bases"], self.placement()
            ids = [bases[name]["id"] for name in sorted(at, key=at.__getitem__)]
            return [Machine("agent", id_, id_, address) for id_, address in zip(ids, addresses.hosts, strict=True)]
        hosts = [Machine("host", index, index, address) for index, address in enumerate(addresses.hosts)]
        return hosts + [Machine("grid", n, grid_number(n), address) for n, address in enumerate(addresses.grids)]

    @contextmanager
    def keyring(self, role: str, index: int, data: Path | None = None) -> Iterator[Keyring]:
        self.keys.require_own_keys()
        machine = next(each for each in self.machines() if (each.role, each.place) == (role, index))
        with closing(Keyring(self.keys.credential(machine), self.keys.credential_path(machine))) as keyring:
            plan = self.plan()
            keyring.peers.add(plan["hosts"] - 1)  # one that is to be added is nobody's peer yet
            keyring.edition = {name: plan[name] for name in ("edition", "placement")}
            keyring.edition["edition_id"] = edition_id(plan, plan["edition"])
            keyring.keep_in(self.claim_data(role, index, data))
            yield keyring

    def public_key(self) -> bytes:
        """The operator's. Empty in the folder of an earlier release."""
        return key_in(self.path / PUBLIC_KEY) if (self.path / PUBLIC_KEY).exists() else b""

    def operator_key(self, elsewhere: Path | None = None) -> bytes:
        key = key_in(path := elsewhere or self.path / PRIVATE_KEY)
        expected = lineage.trusted if (lineage := self.keys.lineage()) else self.public_key()
        if expected and signatures.public_key_of(key) not in expected:
            raise InputError(f"{path}: is not the key that goes with {self.path / PUBLIC_KEY}")
        return key

    def authority(self, key_elsewhere: Path | None = None) -> "Authority":
        from fairvolt.keys.authority import Authority  # hosts have no use for it

        return Authority(self.operator_key(key_elsewhere), self.keys.lineage())

    def make_operator_key(self) -> None:
        """Unless it has one, whose private half may be kept elsewhere."""
        if not self.public_key():
            if not (self.path / PRIVATE_KEY).exists():
                write_secret(self.path / PRIVATE_KEY, secrets.token_hex(signatures.KEY_BYTES))
            write_whole(self.path / PUBLIC_KEY, f"{signatures.public_key_of(self.operator_key()).hex()}\n".encode())

    def make_secrets(self) -> None:
        """Those that its hosts and grid processes lack. With `operator-key`, certificates follow addresses."""
        self.split_key()
        for machine in self.machines():
            with suppress(InputError):
                own = self.keys.credential(machine)
                if (moved := self.authority().at_its_address(own, machine)) != own:
                    self.keys.write_credential(machine, moved)

    def split_key(self, operator_key: Path | None = None) -> None:
        lacking = [machine for machine in self.machines() if not self.keys.credential_path(machine).exists()]
        if lacking or not self.keys.authority_path.exists():
            self.make_operator_key()
            self.keys.issue_credentials(authority := self.authority(operator_key), lacking)
            if not self.keys.authority_path.exists():
                self.keys.issue_tokens(authority)
        (self.path / SHARED_KEY).unlink(missing_ok=True)

    def claim_data(self, role: str, index: int, instead: Path | None) -> Path:
        """The process's data folder. Stored epochs and records mean nothing to another cluster or another host."""
        folder, owner = instead or self.data_path(role, index), f"{role}-{index}-of-{self.plan()['cluster']}.owner"
        try:
            folder.mkdir(parents=True, exist_ok=True)
            if any(path.name != owner for path in folder.glob("*.owner")):
                raise InputError(
                    f"{folder}: holds the data of another process or cluster. To keep its changes, start it with the "
                    "folder and --index that it last had; to begin again from the tables, choose another --data"
                )
            if not (folder / owner).exists():  # the disk may have come back read-only
                (folder / owner).touch()
        except OSError as error:
            raise InputError(f"{folder}: cannot keep data here: {error.strerror}") from error
        return folder

    def _as_following(self) -> "ClusterFolder":
        later = ClusterFolder(self.path, self.addresses_path, is_following=True)
        later._pinned, later.keys, later._seen_by = self._pinned, self.keys, self._seen_by
        return later

    def _cell_in(self, plan: dict[str, Any]) -> int | None:
        """None where one placement holds for all."""
        if not self._seen_by or "cell_placements" not in plan:
            return None
        role, index = self._seen_by
        return cells[index] if 0 <= index < len(cells := plan[f"{role}_cells"]) else None

    def _read(self, path: Path) -> bytes:
        return self._pinned[path] if path in self._pinned else path.read_bytes()


def plan_of_cell(plan: dict[str, Any], cell: int) -> dict[str, Any]:
    """A cell's placement has the number of the last edition that changed its hosts, and the fleet's is the highest."""
    if "cell_placements" not in plan:
        return plan
    own = {"placement": plan["cell_placements"][cell], "coming_placement": plan["coming_cell_placements"][cell]}
    return plan | own | {"fleet_placement": plan["placement"]}


class SameTables(NamedTuple):
    """Later editions than this have only changed hosts, and taken in installations."""

    edition: int
    last_id: float


def same_tables(plan: dict[str, Any]) -> SameTables:
    return SameTables(*plan.get("same_tables_since") or (plan["edition"], math.inf))


def fleet_placement(plan: dict[str, Any]) -> int:
    return plan.get("fleet_placement", plan["placement"])


def _is_moved(following: dict[str, Any]) -> bool:
    return following["placement"] == fleet_placement(following)


def edition_id(plan: dict[str, Any], number: int) -> str:
    """Of the plan's own edition or an ancestor. After a restore a number comes again, and its id does not."""
    return plan["edition_ids"].get(str(number), "")


def _stamp(path: Path) -> list[int]:
    with suppress(OSError):
        return [(found := path.stat()).st_size, found.st_mtime_ns]
    return []


def _secret_in(path: Path) -> str:
    try:
        return path.read_bytes().removeprefix(codecs.BOM_UTF8).decode("ascii", errors="replace").strip()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def key_in(path: Path) -> bytes:
    text, size_bytes = _secret_in(path), signatures.KEY_BYTES
    try:
        key = bytes.fromhex(text)
    except ValueError:
        key = b""
    if len(key) != size_bytes:
        raise InputError(f"{path}: must hold {2 * size_bytes} hexadecimal digits")
    return key


def _written_ns(path: Path) -> int:
    try:
        return path.stat().st_mtime_ns
    except OSError:
        return 0
