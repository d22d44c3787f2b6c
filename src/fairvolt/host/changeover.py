"""Takes a host or a grid process from one placement to the next, by ending it and beginning it again.

Processes of different placements take no datagram from each other, so the protocols never see a change of members.
"""

import threading
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from typing import Any

from fairvolt.errors import InputError
from fairvolt.host.api_server import Json, Reply, refusal, retry
from fairvolt.host.share import read_share
from fairvolt.logs import log
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.generations import Generations
from fairvolt.wire.service import Stop
from fairvolt.wire.taken_up import TakenUp

HANDOVER_PATH = "/v1/handover"


class Changeover(Stop):
    """As a `Stop`, it is also `asked` when the process must begin again."""

    def __init__(self, folder: ClusterFolder, role: str, index: int, data: Path | None, stop: Stop) -> None:
        self.folder, self._role, self._index, self._stop = folder, role, index, stop
        self.data = data or folder.data_path(role, index)
        self.taken_up = TakenUp()
        self.generations = Generations(index, 0)  # the running process's, which hears of a later placement
        self.awaits: Callable[[], str] = lambda: "it is starting"  # why the handover cannot go on yet, if it cannot
        self._begins_again = False
        self._ordered = self._latest = 0  # placements: by the operator, and of the folder
        self._noting = threading.Lock()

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
        folder, self._begins_again = self.folder.pinned(), False
        plan = folder.plan()
        edition, self.taken_up = plan["edition"], TakenUp.read(self.data)
        if not 0 <= self._index < plan[f"{self._role}s"] or not (edition or self.taken_up.edition or self._due):
            return folder
        folder.claim_data(self._role, self._index, self.data)
        following = self._whole_following(folder)
        self._latest = (following or folder).plan()["placement"]
        due = max(self._due, self.taken_up.placement, plan["placement"])
        if due > self.taken_up.placement:
            self.note(placement=due, fetched=())
            log("placement_changed", placement=due)
        is_forked = self._role == "grid" and self.taken_up.edition in plan["passed_over"]  # it may have given out ids
        if edition < self.taken_up.edition or is_forked or due not in (plan["placement"], self._latest):
            raise InputError(
                f"{folder.path}: the cluster runs on an edition that this folder knows nothing of. "
                "Copy here the operator's folder from which that was prepared, with its next/"
            )
        if due > self.taken_up.migrated:
            migrate(self.data)
            self.note(migrated=due)
        if edition > self.taken_up.edition:
            with suppress(OSError):  # control goes on on a full disk
                self.note(edition=edition)
            self.taken_up = self.taken_up._replace(edition=edition)
        return following if following and due == self._latest else folder

    def _whole_following(self, folder: ClusterFolder) -> ClusterFolder | None:
        """The handover must not begin while a machine lacks a file that it will need."""
        with suppress(InputError):
            if (following := folder.following()) and following.moves():
                plan = following.plan()
                if self._role == "grid":
                    return following if following.placement() else None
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
            if message.get("move_to") == self._latest:
                self._ordered = self._latest
            elif message.get("finished") == self.taken_up.placement:
                self.note(finished=self.taken_up.placement)
            elif message.get("get_ready"):  # on a full disk it would stop, and could not begin again
                self.note()
            else:
                return refusal(HTTPStatus.CONFLICT, "its folder has no such placement")
        except OSError as error:
            return retry(f"cannot write to its disk: {error.strerror}")
        return self._stand()

    def _stand(self) -> Reply:
        stand = {name: getattr(self.taken_up, name) for name in ("edition", "placement", "finished")}
        return Reply(
            HTTPStatus.OK,
            stand | {"can_take": self._latest, "awaits": "it is moving" if self.goes_on else self.awaits()},
        )

    @property
    def _due(self) -> int:
        return max(self._ordered, self.generations.latest_placement)
