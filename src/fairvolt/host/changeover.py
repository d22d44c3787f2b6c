"""Takes a host or a grid process from one placement to the next, by ending it and beginning it again.

Processes of different placements take no datagram from each other, so the protocols never see a change of members.
"""

import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property, partial
from http import HTTPStatus
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.errors import CutShort, InputError
from fairvolt.grid import nameplates
from fairvolt.host import counters
from fairvolt.host.access import machines_access
from fairvolt.host.api_client import Access
from fairvolt.host.api_messages import list_field, text_field
from fairvolt.host.api_server import Json, Reply, refusal, retry
from fairvolt.host.grid_copy import SITE_FILES
from fairvolt.host.placements import HANDOVER_PATH, MOST_RUNS, placements_of
from fairvolt.host.share import read_share
from fairvolt.host.store_file import FILE_NAME as STORE_FILE
from fairvolt.logs import log
from fairvolt.saving import Saver, log_failure
from fairvolt.wire import last_edition
from fairvolt.wire.addresses import HOST_PORT, Address, grid_number, parse_address
from fairvolt.wire.folder import FOLLOWING, ClusterFolder, edition_id
from fairvolt.wire.generations import Generations
from fairvolt.wire.service import Stop
from fairvolt.wire.taken_up import FILE_NAME as TAKEN_UP_FILE
from fairvolt.wire.taken_up import TakenUp

_MOST_NAMED = 16
_ASKING_GAP_S = 0.5
_UNKNOWN_EDITION = (
    "the cluster runs on an edition that this folder knows nothing of. "
    "Copy here the operator's folder from which that was prepared, with its next/"
)


class Changeover(Stop):
    """As a `Stop`, it is also `asked` when the process must begin again."""

    def __init__(self, folder: ClusterFolder, role: str, index: int, data: Path | None, stop: Stop) -> None:
        self.folder, self._role, self._index, self._stop = folder.seen_by(role, index), role, index, stop
        self.data = data or folder.data_path(role, index)
        self.number = grid_number(index) if role == "grid" else index
        self.taken_up = TakenUp()
        self.generations = Generations(index, 0)  # the running process's, which hears of a later placement
        self.awaits: Callable[[], str] = lambda: "it is starting"  # why the handover cannot go on yet, if it cannot
        # Prepares to begin again on that folder, while it runs.
        self.get_ready: Callable[[ClusterFolder], None] = lambda folder: None
        self.lacking: set[int] = set()  # the hosts from which it has yet to fetch
        self.told_addresses: dict[int, Address] = {}  # where the operator finds those hosts
        self._plan: dict[str, Any] = {}  # of this start
        self._begins_again = self._was_told = False
        self._ordered = self._latest = 0  # the placement that the operator ordered, and the folder's latest
        self._is_undone: bool | None = None  # whether the handover that added this host was undone, once it has asked
        self._noting, self._getting_ready = threading.RLock(), threading.Lock()

    @property
    def asked(self) -> bool:  # type: ignore[override]
        return self._stop.asked or self.goes_on

    @property
    def goes_on(self) -> bool:
        return not self._stop.asked and (self._begins_again or self._due > self.taken_up.placement)

    def begin_again(self) -> None:
        self._begins_again = True

    def begin(self, migrate: Callable[[Path], None]) -> ClusterFolder:
        """The folder as it is for the placement that is due. `migrate` fits the data to a new one."""
        last_edition.settle(self.folder.path)
        folder, self._begins_again = self.folder.pinned(), False
        self._plan = plan = folder.plan()
        self.taken_up = TakenUp.read(self.data)
        if not 0 <= self._index < plan[f"{self._role}s"] or not (plan["edition"] or self.taken_up.edition or self._due):
            return folder
        folder.claim_data(self._role, self._index, self.data)
        following = self._whole_following(folder)
        self._latest = (following or folder).plan()["placement"]
        if self._joins_with_old_data(following):
            self._set_data_aside()
        if not self._is_of_history(plan):
            raise InputError(
                f"{folder.path}: {_UNKNOWN_EDITION}. Only if the cluster has gone back to a backup that lacks this "
                f"machine, start it on empty data in place of {self.data}"
            )
        due = max(self._due, self.taken_up.placement, plan["placement"])
        if due > self.taken_up.placement:
            edition = self._edition if due in (plan["placement"], self._latest) else {}
            self.note(placement=due, fetched=(), moved_untold=not self._was_told, **edition)
            log("placement_changed", placement=due)
        if due not in (plan["placement"], self._latest):
            raise InputError(f"{folder.path}: {_UNKNOWN_EDITION}")
        placed = following if following and due == self._latest else folder
        if self._role == "grid":
            placed.require_placement(self._index)
        if due > self.taken_up.migrated:
            migrate(self.data)
            self.note(migrated=due)
        return placed

    def note_edition(self) -> None:
        """Call it once the process has shown that it can run this edition.

        Until then it may go back to the last one.
        """
        if self._plan["edition"] > self.taken_up.edition:
            with suppress(OSError):  # control goes on on a full disk
                self.note(**self._edition)
            self.taken_up = self.taken_up._replace(**self._edition)

    def has_noted_run(self, run: int) -> bool:
        """Whether the run is on its disk. If not, it begins to save it. With no handover to come, there is no need."""
        if not run or self._latest <= self.taken_up.placement or run in self.taken_up.runs:
            return True
        self._run_saver.offer((run,))
        return False

    @cached_property
    def _run_saver(self) -> Saver[tuple[int, ...]]:
        return Saver(self._note_runs, (), log_failure)

    def _note_runs(self, runs: Iterable[int]) -> None:
        with self._noting:
            if (known := (*dict.fromkeys((*self.taken_up.runs, *runs)),)[-MOST_RUNS:]) != self.taken_up.runs:
                self.note(runs=known)

    @contextmanager
    def starting(self) -> Iterator[None]:
        """A start that `prepare` has overtaken has met no bad input. It only needs to be repeated."""
        try:
            yield
        except InputError as error:
            if last_edition.is_unsettled(self.folder.path) or self.folder.plan()["edition"] != self._plan["edition"]:
                raise CutShort(f"{self.folder.path}: was replaced during this start; start it again") from error
            raise

    @property
    def _edition(self) -> dict[str, Any]:
        number = self._plan["edition"]
        return {"edition": number, "edition_id": edition_id(self._plan, number), "runs": self.taken_up.runs_in(number)}

    def _is_of_history(self, plan: dict[str, Any]) -> bool:
        noted = self.taken_up
        if noted.edition in plan["passed_over"]:  # in which a grid process may have given out ids
            return self._role == "host"
        return noted.edition <= plan["edition"] and noted.edition_id == edition_id(plan, noted.edition)

    def _joins_with_old_data(self, following: ClusterFolder | None) -> bool:
        is_added = following and self._index in set(self._plan["spare"]).difference(following.plan()["spare"])
        if self._role != "host" or not is_added or not 0 < self.taken_up.edition <= self._plan["edition"]:
            return False
        return self.taken_up.edition_id != self._edition["edition_id"] or self._was_its_handover_undone()

    def _was_its_handover_undone(self) -> bool:
        """A restore of a backup that lacks this host undoes it.

        Until the others can say, this host runs and keeps asking.
        """
        if self._is_undone is None and (self.taken_up.fetched or self.taken_up.finished == self._latest):
            ask = partial(self._ask_if_undone, *self.folder.in_own_cell(), self.access(), self._plan)
            if (is_undone := ask()) is None:
                threading.Thread(target=self._keep_asking, args=[ask], daemon=True).start()
            self._is_undone = bool(is_undone)
        return bool(self._is_undone)

    def _keep_asking(self, ask: Callable[[], bool | None]) -> None:
        is_undone = None
        while is_undone is None:
            time.sleep(_ASKING_GAP_S)
            is_undone = ask()
        if is_undone:
            self._is_undone = self._begins_again = True

    def _ask_if_undone(
        self, hosts: dict[int, Address], grids: dict[int, Address], access: Access, plan: dict[str, Any]
    ) -> bool | None:
        """None while it cannot tell. A single unmoved host may just be on an old disk, so it takes several."""
        unmoved = set[int]()
        for number, word in placements_of(grids | hosts, access, plan):
            if word.placement == self._latest:
                return False
            unmoved |= {number} & hosts.keys()
        had_moved = set(hosts if self.taken_up.finished == self._latest else self.taken_up.fetched)
        return (len(unmoved & had_moved) > 1 and 2 * len(unmoved) > len(hosts)) or None

    def access(self) -> Access:
        with self.folder.keyring(self._role, self._index, self.data) as keyring:
            return machines_access(self.folder, self.folder.addresses(), keyring)

    def _set_data_aside(self) -> None:
        """Its records may be of a history that a restore has dropped. They would outrank the acknowledged ones."""
        sites = [name.format("*") for name in SITE_FILES]
        names = [f"{STORE_FILE}*", nameplates.FILE_NAME, counters.FILE_NAME, *sites, TAKEN_UP_FILE]
        with files.writing_to(self.data):
            aside = Path(tempfile.mkdtemp(prefix="before-it-was-added-", dir=self.data))
            for name in names:
                for path in list(self.data.glob(name)):
                    path.rename(aside / path.name)
                files.sync(aside, self.data)
        self.taken_up, self.generations, self._is_undone = TakenUp(), Generations(self._index, 0), False
        log("data_set_aside", level="warning", kept_in=str(aside), advice="a host that is added begins empty")

    def _whole_following(self, folder: ClusterFolder) -> ClusterFolder | None:
        """The handover must not begin while a machine lacks a file that it will need."""
        with suppress(InputError):
            if (following := folder.following()) and following.moves():
                plan = following.plan()
                if self._role == "grid":
                    following.require_placement(self._index)
                    return following
                stage = plan["edition"], plan["placement"]
                if self._index in plan["spare"] or read_share(following.share_path(self._index)).stage == stage:
                    return following
        return None

    def note(self, **news: Any) -> None:
        with self._noting:
            (later := self.taken_up._replace(**news)).write(self.data)
            self.taken_up = later

    def route(self, path: str, message: Json | None) -> Reply | None:
        if path != HANDOVER_PATH:
            return None
        try:
            if message is None:
                return self._stand()
            if "take_up" in message:
                return self._take_up(message["take_up"])
            self._was_told = True
            # A machine that has moved before the rest are ready may be left from a restore. Its runs must show that, so
            # it takes no others.
            if "runs" in message and not (message.get("get_ready") and self.taken_up.placement == self._latest):
                self._note_runs(list_field({"runs": message["runs"]}, "runs", int))
            if message.get("move_to") == self._latest:
                self._ordered = self._latest
                for host in self.lacking:
                    if (field := f"host_{host}") in message:
                        self.told_addresses[host] = parse_address(text_field(message, field, 300), HOST_PORT, field)
            elif message.get("finished") == self.taken_up.placement:
                self.note(finished=self.taken_up.placement)
            elif message.get("get_ready"):  # try a write now: on a full disk it would stop, and could not begin again
                self.note()
            else:
                return refusal(HTTPStatus.CONFLICT, "its folder has no such placement")
        except OSError as error:
            return retry(f"cannot write to its disk: {error.strerror}")
        return self._stand()

    def _take_up(self, edition: object) -> Reply:
        """Takes up an edition, as a restart would.

        A failed start would end a sound process, so the folder must be whole.
        """
        if edition != self._plan["edition"]:
            try:
                self._require_whole(folder := self.folder.pinned(), edition)
            except InputError as error:
                return refusal(HTTPStatus.CONFLICT, str(error))
            if not self._begins_again and self._getting_ready.acquire(blocking=False):
                threading.Thread(target=self._begin_again_on, args=[folder], daemon=True).start()
        return self._stand()

    def _begin_again_on(self, folder: ClusterFolder) -> None:
        try:
            self.get_ready(folder)
        finally:
            self.begin_again()
            self._getting_ready.release()

    def _require_whole(self, folder: ClusterFolder, edition: object) -> None:
        plan, _ = folder.plan(), folder.addresses()
        stage, is_grid = (plan["edition"], plan["placement"]), self._role == "grid"
        if plan["edition"] != edition or last_edition.is_unsettled(folder.path) or not self._is_of_history(plan):
            raise InputError("its folder does not have that edition; copy this one to it")
        if is_grid and (edit := folder.scenario_edit()):
            raise InputError(edit)
        if is_grid:
            folder.require_placement(self._index)
        elif self._index not in plan["spare"] and read_share(folder.share_path(self._index)).stage != stage:
            raise InputError("its folder has the share of another edition; copy this one to it")
        if plan["coming_placement"] == edition and not self._whole_following(folder):
            raise InputError(f"its folder lacks part of {FOLLOWING}/; copy that to it")

    def _stand(self) -> Reply:
        stand = {name: getattr(self.taken_up, name) for name in ("edition", "edition_id", "placement", "finished")}
        stand["lacking"] = sorted(self.lacking)[:_MOST_NAMED]
        stand["fetched"], stand["runs"] = len(self.taken_up.fetched), self.taken_up.runs
        stand["began_empty"] = self._role == "host" and not (self.data / nameplates.FILE_NAME).exists()
        return Reply(
            HTTPStatus.OK,
            stand | {"can_take": self._latest, "awaits": "it is moving" if self.goes_on else self.awaits()},
        )

    @property
    def _due(self) -> int:
        return max(self._ordered, self.generations.latest_placement)
