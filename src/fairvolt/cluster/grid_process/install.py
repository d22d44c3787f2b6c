"""Installing a device that was in no table. Wires and radio range are physics, so the grid process serves this."""

import math
import secrets
from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from urllib.parse import unquote

from fairvolt.cluster.grid_process import newcomers
from fairvolt.cluster.grid_process.backing import Backing, Send
from fairvolt.cluster.grid_process.closing import CLOSED, Closing
from fairvolt.cluster.grid_process.description import Description, describes, read_description
from fairvolt.cluster.grid_process.names import Finding, Names, OtherCells, Verdict, digest
from fairvolt.cluster.grid_process.roll import Roll
from fairvolt.cluster.grid_process.rounds import Rounds
from fairvolt.cluster.grid_process.table_names import TableNames
from fairvolt.cluster.grid_process.upgrade import LAST_OUT, lacking_amendments, lacking_joins
from fairvolt.errors import InputError
from fairvolt.host.api_messages import INSTALL_PATH, NAME_LIMIT, list_field, text_field
from fairvolt.host.api_server import Json, JsonServer, Replies, Reply, Route, refusal, retry
from fairvolt.host.metrics import ProcessMetrics
from fairvolt.host.placements import CLOSING_PATH
from fairvolt.keys.keyring import Keyring
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array
from fairvolt.wire.ledger import NO_JOIN, Ledger

_PATIENCE_S = 1.5  # for the other grid processes, and again for the disks
_MOST_WAITING = 500
_CATCHING_UP = "since the grid process started, too few of its hosts have told it what was installed before"
_ELSEWHERE = refusal(HTTPStatus.CONFLICT, "another substation has a device of that name")
_BY_FINDING = {
    Finding.TAKEN: _ELSEWHERE,
    Finding.UNSURE: retry("another grid process cannot say yet whether that name is free"),
}
_TAGGED = refusal(HTTPStatus.BAD_REQUEST, "a name that ends in @cell and a number is given only by that cell")
_NO_ID = refusal(HTTPStatus.CONFLICT, "no id is left above the last `fleet_row` of devices.csv")
_TWICE = refusal(HTTPStatus.CONFLICT, "its list has a different device of that name before it")
_UNPLANNED = retry("it could not be planned just now")


@dataclass(frozen=True)
class Company:
    """The processes that have a say in an installation, by their numbers on the wire."""

    hosts: Sequence[int] = ()
    grids: Sequence[int] = ()
    send: Send = lambda *_: None
    wake: Callable[[], None] = lambda: None  # has the simulator's loop call `tend` soon
    plan: Callable[..., newcomers.Planned | None] = newcomers.plan
    await_idle: Callable[[], object] = lambda: None  # returns once this tick has been answered
    other_cells: OtherCells = field(default_factory=OtherCells)


class InstallApi:
    """An HTTP thread plans and stores all that wait, in one round. The simulator's loop takes them from `poll`."""

    def __init__(
        self,
        address: tuple[str, int],
        keys: Keyring,
        scenario: Scenario,
        hosts: Array,
        ids: range,
        log: Path,
        taken: Iterable[str] = (),
        company: Company | None = None,
        last_common_id: float = math.inf,
    ) -> None:
        """`ids` are for this process to give out. `taken` has the names in other parts of the scenario.

        Another grid process may run an edition whose tables end at `last_common_id`.
        """
        company = company or Company()
        self._table, self._hosts, self._own_ids, self._log = scenario, hosts, ids, log
        self._cell_names = company.other_cells.names
        self._taken = TableNames(taken, self._cell_names, company.await_idle)
        # Installed by an earlier release. Kept until they are compared with the hosts' lines.
        self.recorded: Sequence[Join] = ()
        self.last_table_id = ids.start - 1  # of the whole fleet
        self._polled, self._start_line_end = 0, math.inf
        self._buses = set(scenario.buses.name.tolist())
        self._plan, self._planned_here, self._rounds = company.plan, set[bytes](), Rounds(self._plan_round)
        self._ledger = Ledger(log, company.wake if company.hosts else lambda: self.backing.tend())
        self._roll = Roll(scenario, hosts, self._ledger, ids.start, self._cell_names)
        recent = scenario.devices.name[scenario.devices.id > last_common_id].tolist()
        self._unknown_elsewhere = {digest(each) for name in recent for each in (name, self._cell_names.plain(name))}
        self._stored = self._roll.joins
        self.backing = Backing(self._ledger, company.hosts, company.send)
        self._await_idle = company.await_idle
        self._needs_start_line = bool(company.hosts or company.grids)
        self.names = Names(company.grids, self._verdict, company.send, company.wake, company.other_cells)
        self.other_posts: dict[str, Callable[[Json], Reply]] = {}  # by path
        self.closing = Closing(self._ledger, self.backing, self._stored, self._doubt)
        self.other_posts[CLOSING_PATH] = self.closing.answer
        self.first_route: Route = lambda *_: None
        zones = {name: number for number, name in enumerate(scenario.zones)}
        self._server = JsonServer(address, keys, self._route, {"/metrics": ProcessMetrics().page}, zones.get)
        self.port = self._server.port

    @property
    def scenario(self) -> Scenario:
        """With every installation that is stored, or about to be."""
        return with_device(self._table, *self._stored())

    def tend(self, now_s: float) -> None:
        # This may settle the ledger, which the caller then takes for whole. So the record's lines must follow at once.
        self.backing.tend()
        if self.recorded and self.backing.settled:
            if {join.id for join in self.recorded}.difference(join.id for join in self._stored()):
                self.backing.inherit([join.encode() for join in lacking_joins(self.scenario, self.recorded)])
            self.recorded = ()
        if self._needs_start_line and self.backing.settled:
            self._add_start_line()
        self.names.tend(now_s)

    def poll(self) -> list[Join]:
        """The installations that have come into force since the last call, or since the run began."""
        first, self._polled = self._polled, self.backing.in_force
        if first == self._polled:
            return []
        return self._stored()[bisect_right(self._roll.ends, first) : bisect_right(self._roll.ends, self._polled)]

    @property
    def is_amid_a_round(self) -> bool:
        """Whether `poll` has only installations of this start to give, and more are about to come into force."""
        lines = self._ledger.lines
        return self._polled < self.backing.in_force < len(lines) and lines[self._polled] in self._planned_here

    def origins(self, joins: Sequence[Join]) -> dict[int, bool]:
        """By id, whether it was installed since this start."""
        ends = {join.id: self._roll.end_of(digest(join.name)) or 0 for join in joins}
        return {id_: self._ledger.lines[end - 1] in self._planned_here for id_, end in ends.items()}

    def close(self) -> None:
        self._server.close()
        self._ledger.close()

    @property
    def _ids(self) -> range:
        own = self._own_ids
        if (last_id := self.closing.last_id_elsewhere) is None:
            return own
        return range(own.start + last_id - self.last_table_id, own.stop, own.step)

    def _add_start_line(self) -> None:
        """Takes the next place in the ledger, so that no unacknowledged line from a late host or an old disk fits.

        The line also tells an earlier start that still runs that it has been replaced.
        """
        count = len(self._ledger)
        line = b'%s"%s"}' % (NO_JOIN, secrets.token_hex(8).encode())
        if self._ledger.extend([line, *lacking_amendments(self._table, self._ledger.lines, self._stored())], count):
            self._needs_start_line, self._start_line_end = False, count + 1

    def _verdict(self, name: bytes) -> Verdict:
        is_sure = self.backing.safe >= self._start_line_end and not self._doubt()
        if name in self._unknown_elsewhere:
            return Verdict.TAKEN
        if end := self._roll.end_of(name):
            return Verdict.TAKEN if end <= self.backing.known else Verdict.UNSURE
        return Verdict.FREE if is_sure else Verdict.UNSURE

    def _doubt(self) -> str:
        """Why a device that is not in the ledger may have been installed all the same."""
        if not self.backing.settled or self.recorded or self.backing.holders_by_id is None:
            return _CATCHING_UP
        for id_, hosts in self._strangers().items():
            if self.backing.given_up.isdisjoint(hosts):
                return (
                    f"host {min(hosts)} has the record of an installed device, id {id_}, that the grid process lacks. "
                    f"{LAST_OUT}. Only if that is lost, drop the device for good with `--give-up {min(hosts)}`"
                )
        return ""

    def _strangers(self) -> dict[int, Collection[int]]:
        """The ids after the ledger's last that hosts have records of, with those hosts."""
        last_id, held = max((join.id for join in self._stored()[-1:]), default=-1), self.backing.holders_by_id or {}
        return {id_: hosts for id_, hosts in held.items() if id_ > last_id and id_ in self._ids}

    def _route(self, path: str, message: Json | None) -> Reply | Replies:
        if reply := self.first_route(path, message):
            return reply
        if message is None and path.startswith(f"{INSTALL_PATH}/"):
            return self._find(unquote(path.removeprefix(f"{INSTALL_PATH}/")))
        if message is None and path == INSTALL_PATH:
            return self._list()
        if message is not None and path in self.other_posts:
            return self.other_posts[path](message)
        if message is None or path != INSTALL_PATH:
            return refusal(HTTPStatus.NOT_FOUND, f"there are only POST {INSTALL_PATH} and GET {INSTALL_PATH}[/NAME]")
        if "devices" not in message:
            return self._install([message])[0]
        return iter([list(enumerate(self._install(list_field(message, "devices", dict))))])

    def _install(self, messages: Sequence[Json]) -> list[Reply]:
        read = list(map(self._read, messages))
        new = _by_name(each for each in read if isinstance(each, Description))
        obstacles = self._store([each for each in new.values() if each.name not in self._roll])
        self.backing.wait_for(max((self._roll.end_of(digest(name)) or 0 for name in new), default=0), _PATIENCE_S)
        safe = self.backing.safe

        def answer(described: Description) -> Reply:
            self._await_idle()
            if not (known := self._roll.find(described.name)):
                return obstacles[described.name] if described == new[described.name] else _TWICE
            if known.end > safe:
                why = self._ledger.problem.strerror if self._ledger.problem else "too few disks have it"
                return retry(f"cannot store the installation: {why}")
            if not describes(described, known.described, in_table=not known.end):
                return refusal(HTTPStatus.CONFLICT, "a different device already has that name")
            place = {"host": known.host, "zone": known.described.zone, "neighbors": known.neighbors}
            return Reply(HTTPStatus.OK, {"device": known.described.name, "status": "installed", **place})

        return [answer(each) if isinstance(each, Description) else each for each in read]

    def _read(self, message: Json) -> Description | Reply:
        self._await_idle()
        try:
            text_field(message, "device", NAME_LIMIT)
            if (bus := text_field(message, "bus")) not in self._buses:
                return refusal(HTTPStatus.NOT_FOUND, f"there is no bus {bus!r}")
            return read_description(message)
        except InputError as error:
            return refusal(HTTPStatus.BAD_REQUEST, str(error))

    def _store(self, described: Sequence[Description]) -> dict[str, Reply]:
        """Adds these devices to the ledger.

        By name, it returns the answer for each that may not be there afterwards.
        """
        names = [each.name for each in described]
        obstacles = {name: _TAGGED for name in names if self._cell_names.cell_in(name) is not None}
        obstacles |= {name: _ELSEWHERE for name in names if name in self._taken}
        if not (described := [each for each in described if each.name not in obstacles]):
            return obstacles
        if doubt := self._doubt() or "too many installations wait" * (self._rounds.waiting >= _MOST_WAITING):
            return obstacles | {each.name: retry(doubt) for each in described}
        with self.names.holding([each.name for each in described], _PATIENCE_S) as findings:
            named = {each.name: self._named(each, finding) for each, finding in zip(described, findings, strict=True)}
            free = [each for each in named.values() if isinstance(each, Description)]
            refused = self._rounds.join(free) if free else {}
        for name, each in named.items():
            if isinstance(each, Description):
                planned, reply = refused.get(each.name, (None, _UNPLANNED))
                each = reply if planned == each else _UNPLANNED
            obstacles[name] = each
        return obstacles

    def _named(self, described: Description, finding: Finding) -> Description | Reply:
        if finding != Finding.FREE_IN_THIS_CELL:
            return _BY_FINDING.get(finding, described)
        name = self._cell_names.tagged(described.name)
        return described._replace(name=name) if len(name) <= NAME_LIMIT else _BY_FINDING[Finding.UNSURE]

    def _plan_round(self, waiting: Sequence[Description]) -> dict[str, tuple[Description, Reply]]:
        """Of several devices with one name, it takes the first. Returns those that it turns away."""
        self._await_idle()
        count, joins = len(self._ledger), self._stored().copy()
        last_id = joins[-1].id if joins else int(self._table.devices.id[-1])
        firsts = _by_name(waiting, self._cell_names.plain)
        new = {each.name: each for name, each in firsts.items() if name not in self._roll}
        if doubt := self._doubt() or CLOSED * self.closing.is_closed:
            return {name: (each, retry(doubt)) for name, each in new.items()}
        if not (ids := self._ids[bisect_right(self._ids, max([last_id, *self._strangers()])) :]):
            return {name: (each, _NO_ID) for name, each in new.items()}
        task = self._table, self._hosts, joins, ids, [*new.values()][: len(ids)]
        lines, reasons = (new and self._plan(*task)) or ([], {})
        self._planned_here.update(lines)
        self._ledger.extend(self._between_ticks(lines), count)
        return {name: (new[name], refusal(HTTPStatus.BAD_REQUEST, reason)) for name, reason in reasons.items()}

    def _between_ticks(self, lines: Sequence[bytes]) -> Iterator[bytes]:
        for line in lines:
            yield line
            self._stored()  # line by line, so that no tick has to read them all
            self._await_idle()

    def _list(self) -> Reply:
        is_sure, known = not self._doubt(), self.backing.known
        stored = self._stored()
        hosts = {join.name: join.host for join in stored[: bisect_right(self._roll.ends, known)]}
        return Reply(HTTPStatus.OK, {"hosts": hosts, "complete": is_sure and len(hosts) == len(stored)})

    def _find(self, name: str) -> Reply:
        doubt = self._doubt() or "it is being installed" * self.names.holds(digest(name))
        known, plain = self._roll.find(name), self._cell_names.plain(name)
        if not known and name == self._cell_names.tagged(plain):
            known = self._roll.find(plain)
        if not known:
            return retry(doubt) if doubt else refusal(HTTPStatus.NOT_FOUND, f"there is no device {name!r}")
        if known.end > self.backing.known:
            return retry("its installation is not stored yet")
        return Reply(HTTPStatus.OK, {"device": known.described.name, "status": "installed", "host": known.host})


def _by_name(described: Iterable[Description], key: Callable[[str], str] = str) -> dict[str, Description]:
    """The first of each name."""
    firsts: dict[str, Description] = {}
    for each in described:
        firsts.setdefault(key(each.name), each)
    return firsts
