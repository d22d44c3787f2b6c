"""Sees a folder that was prepared again into force. Each step is repeated until all have taken it."""

import shutil
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import compress, zip_longest

from fairvolt import files
from fairvolt.errors import InputError
from fairvolt.host.access import persons_access
from fairvolt.host.api_client import Access, call
from fairvolt.host.placements import CLOSING_PATH, HANDOVER_PATH, MOST_RUNS
from fairvolt.operator.asking_keys import known_revocations
from fairvolt.operator.client import CONCURRENT_REQUESTS
from fairvolt.operator.log import Json
from fairvolt.wire import zones
from fairvolt.wire.addresses import Address, address_text
from fairvolt.wire.cells import Cells
from fairvolt.wire.folder import FOLLOWING, ClusterFolder, edition_id, plan_of_cell, same_tables

_TIMEOUT_S = 2.0
_ROUND_S = 0.2
# All that the operator's commands read of a placement.
_BY_PLACEMENT = ("cluster.json", "placement.json", zones.FILE_NAME)
_STRAY = "it has data of a handover that no earlier machine knows of; restart it, and after a restore on empty data"


class Unfinished(Exception):
    """Each argument names a process, and what is wanted of it."""


class Handover:
    def __init__(self, folder: ClusterFolder, access: Access | None = None) -> None:
        self._folder, addresses = folder, folder.addresses()
        self._access = access or persons_access(folder, addresses)
        self._following, self._hosts = folder.following(), addresses.hosts
        self._lacking: dict[str, Collection[int]] = {}  # by host: its silent sources, which may have moved
        self._runs: dict[int, None] = {}  # that lead to this handover, as far as machines have named them
        self.plan = (self._following or folder).plan()
        moves = self._following.moves() if self._following else None
        self.drained: list[int] = sorted({*moves.before.tolist()} & {*self.plan["spare"]}) if moves else []
        self._staying: dict[str, Address] = {}  # in the cells that hand over
        self._onlookers: dict[str, Address] = {}  # in the others
        self._cells = Cells.in_plan(self.plan)
        for cell in self._cells:
            own = {f"grid process {number}": addresses.grids[number] for number in cell.grids}
            own |= {f"host {host}": addresses.hosts[host] for host in cell.hosts if host not in self.plan["spare"]}
            is_moving = moves and plan_of_cell(self.plan, cell.number)["placement"] == self.plan["placement"]
            (self._staying if is_moving else self._onlookers).update(own)
        self._moving = self._staying | {f"host {number}": addresses.hosts[number] for number in self.drained}
        self.left_alone: list[str] = []
        self._everyone = self._moving | self._onlookers
        # Until the folder is switched, the added hosts may be left from before a restore. So their word shows no
        # handover.
        self._added = self._staying.keys() & {f"host {number}" for number in addresses.spare}

    def is_finished(self) -> bool:
        """Whether no device has yet to move, and nothing rests on a drained host."""
        placement = self.plan["placement"]
        witnesses = self._staying.keys() - self._added if self._following else ()
        stands = filter(self._is_of_this_history, self._ask(witnesses, None))
        return not self._following or any(stand.get("finished") == placement for stand in stands)

    def may_mix_limits(self) -> bool:
        """Whether any machine may run an edition in which a device has other limits."""
        since = max(map(int, self.plan["changed_limits"]), default=0)
        running = self._everyone.keys() - {f"host {number}" for number in self._folder.plan()["spare"]}
        return bool(since) and any(stand.get("edition", 0) < since for stand in self._ask(running, None))

    def let_other_cells_go_on(self) -> None:
        """Other cells may stay on their edition if it has the same tables. Those are then left out of the handover."""
        since, edition = same_tables(self.plan).edition, self.plan["edition"]
        if since == edition:
            return
        opening = {"since_edition": since, "through_edition": edition, "last_id": self.plan["last_id"]}

        def may_stay(name: str, stand: Json) -> bool:
            is_fit = since <= stand.get("edition", -1) < edition and self._is_of_this_history(stand)
            if name.startswith("host"):
                return is_fit or "edition" not in stand
            address = self._everyone[name]
            return is_fit and call(address, self._access, CLOSING_PATH, opening, _TIMEOUT_S)[1].get("may_stay", False)

        names = [*self._onlookers]
        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            for name in [*compress(names, pool.map(may_stay, names, self._ask(names, None)))]:
                self.left_alone.append(name)
                del self._onlookers[name], self._everyone[name]

    def restart_in_turn(self, deadline_s: float) -> Iterator[str]:
        """Restarts one host of each cell at a time, and the grid processes together, since they may share a record.

        It yields the reason of each that refuses. `carry_out` names all that are left.
        """
        grids = [name for number in range(self.plan["grids"]) if (name := f"grid process {number}") in self._everyone]
        hosts = [[name for host in cell.hosts if (name := f"host {host}") in self._everyone] for cell in self._cells]
        turns = [grids, *([*filter(None, turn)] for turn in zip_longest(*hosts))]
        for names in [[*self._everyone]] if self.may_mix_limits() else turns:
            stands = dict(zip(names, self._ask(names, {"take_up": self.plan["edition"]}), strict=True))
            yield from (f"{name}: {each['reason']}" for name, each in stands.items() if each.get("status") == "refused")
            willing = [name for name, stand in stands.items() if "edition" in stand]
            self._until(deadline_s, willing, None, self._why_not_restarted)

    def carry_out(self, deadline_s: float) -> None:
        placement = self.plan["placement"]
        if self.plan["coming_placement"] > placement:
            raise InputError(
                f"{self._folder.path}: its hosts are to change, but it lacks {FOLLOWING}/. Copy that back from a "
                "machine's folder. If none has it, prepare again"
            )
        if not self.is_finished():
            self._get_ready(deadline_s)
            self._ask(self._moving, {"move_to": placement})
            self._until(deadline_s, self._staying, {"move_to": placement}, self._why_not_moved, self._switch_folder)
        if self._following:
            self._switch_folder()
            self._until(deadline_s, self._staying, {"finished": placement}, lambda stand: "")
            self._ask(self._moving.keys() - self._staying, {"finished": placement})
        self._until(deadline_s, self._staying | self._onlookers, None, self._why_not_on_edition)

    def _get_ready(self, deadline_s: float) -> None:
        """The folder may have missed a rotation, and a new host has no peer yet to refuse a void key.

        So it asks them.
        """
        machines = [each for each in self._folder.machines() if each.address in self._moving.values()]
        self._until(deadline_s, self._moving, {"get_ready": True}, self._why_not_ready, self._switch_folder)
        known = known_revocations(self._access, machines, self._folder.keys.authority_key())
        if not self._access.revocations().covers(known):
            self._access.revocations = lambda: known
            self._until(deadline_s, self._moving, {"get_ready": True}, self._why_not_ready, self._switch_folder)

    def _why_not_on_edition(self, stand: Json) -> str:
        if stand["edition"] > self.plan["edition"]:
            return "it runs on a later folder than this one"
        if stand["edition"] < self.plan["edition"]:
            return "it runs on an earlier folder; copy this one to it, and restart it"
        if not self._is_of_this_history(stand):
            return "it runs on a folder that was prepared apart from this one; copy this one to it, and restart it"
        return ""

    def _why_not_restarted(self, stand: Json) -> str:
        return "it is starting" * (stand["edition"] < self.plan["edition"])

    def _why_not_ready(self, stand: Json) -> str:
        if reason := self._why_not_on_edition(stand):
            return reason
        if stand["can_take"] < self.plan["placement"]:
            return f"its folder lacks part of {FOLLOWING}/; copy that to it, and restart it"
        return stand["awaits"] if stand["placement"] < self.plan["placement"] else ""

    def _is_of_this_history(self, stand: Json) -> bool:
        return stand.get("edition_id", "") == edition_id(self.plan, stand.get("edition", 0))

    def _has_taken_over(self, stand: Json) -> bool:
        placement = self.plan["placement"]
        return stand.get("placement") == placement and (stand["finished"] == placement or bool(stand.get("fetched")))

    def _why_not_moved(self, stand: Json) -> str:
        return stand["awaits"] if stand["placement"] == self.plan["placement"] else "it is moving"

    def _switch_folder(self) -> None:
        """So that the operator's commands call the new hosts."""
        assert self._following
        new, folder = self._following.placed_path, self._folder.path
        if any((new / name).read_bytes() != (folder / name).read_bytes() for name in _BY_PLACEMENT):
            with files.Claim(folder, _BY_PLACEMENT, _BY_PLACEMENT) as claim, claim.replacing() as draft:
                for name in _BY_PLACEMENT:
                    shutil.copy(new / name, draft)
        self._added = set()

    def _until(
        self,
        deadline_s: float,
        names: Collection[str],
        message: Json | None,
        why_not: Callable[[Json], str],
        once_any_has_moved: Callable[[], None] = lambda: None,
    ) -> None:
        while True:
            stands = dict(zip(names, self._ask(names, message), strict=True))
            reasons = {name: stand.get("reason") or why_not(stand) for name, stand in stands.items()}
            earlier = [stand for name, stand in stands.items() if name not in self._added]
            placements = [stand.get("placement") if self._is_of_this_history(stand) else None for stand in earlier]
            if self.plan["placement"] in placements:
                once_any_has_moved()
            elif None not in placements and self._staying.keys() <= stands.keys():  # it has asked all that would know
                strays = (name for name in self._added & stands.keys() if self._has_taken_over(stands[name]))
                reasons |= {name: reasons[name] or _STRAY for name in strays}
            if not any(reasons.values()):
                return
            if time.monotonic() > deadline_s:
                raise Unfinished(*(f"{name}: {reason}" for name, reason in reasons.items() if reason))
            time.sleep(_ROUND_S)

    def _ask(self, names: Collection[str], message: Json | None) -> list[Json]:
        runs = {"runs": [*self._runs][-MOST_RUNS:]} if self._runs else {}

        def ask(name: str) -> Json:
            sources = {f"host_{host}": address_text(self._hosts[host]) for host in self._lacking.get(name, ())}
            own = message and message | sources | runs
            stand = call(self._everyone[name], self._access, HANDOVER_PATH, own, _TIMEOUT_S)[1]
            self._lacking[name] = stand.get("lacking", ()) if self._is_of_this_history(stand) else ()
            return stand

        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            stands = list(pool.map(ask, names))
        for stand in filter(self._is_of_this_history, stands):
            self._runs |= dict.fromkeys(stand.get("runs", ()))
        return stands
