"""What an agent's driver remembers of its inverter. It is part of the replicated record, so it outlasts the box."""

import json
import math
import queue
import secrets
import time
import zlib
from collections.abc import Callable
from concurrent.futures import Future, wait
from dataclasses import asdict, dataclass, field, replace
from typing import Any, TypedDict

from fairvolt.agent.points import Point
from fairvolt.control.orders.marks import SOME_PAUSE
from fairvolt.control.orders.restraints import of_reserve
from fairvolt.control.registry.records import (
    LATEST_VERSION,
    NOTE_LIMIT_BYTES,
    Answer,
    Engagement,
    EngagementKind,
    Request,
)

_SAVE_S = 10.0


def engagement_id(kind: EngagementKind, operators_id: str) -> str:
    """As a record knows it: one id may serve an engage and its release."""
    return f"{kind}\0{operators_id}"


class Debt(TypedDict):
    """The fields of a `State` whose inverter did not show when it was to be handed back."""

    identity: str
    to_restore: list[list[Any]]
    revert_s: int


@dataclass(frozen=True)
class State:
    engaged: bool = False
    var_sign: int = 1  # of the inverter's commands
    quick_battery: bool = False
    identity: str = ""  # of the inverter that was probed
    # Set from before the first write until the inverter is handed back: [model, point, value], as they were found.
    # The value of a setting that `lasting` names is a list.
    to_restore: list[list[Any]] | None = None
    revert_s: int = 0  # to which the probe set the timers; the settings may differ since. 0 from an earlier release
    habits: list[str] = field(default_factory=list)
    owed: list[Debt] = field(default_factory=list)  # oldest first
    is_put_back: bool = False  # its controls are, for a retirement. They are then no longer an agent's to write
    is_partly_back: bool = False  # that has failed, and its installer may have set some of them since
    spent_writes: int = 0  # of those that its curve and caps have to spare
    rises_w: list[float] = field(default_factory=list)  # that an agent may give its `WMax` with no further note
    level_kw: float = math.inf  # as in `ExportLevel`; an earlier release kept to none
    no_curve: str = ""  # why the probe has left it no standby curve
    order_mark: int = 0  # of the orders in force, which an old or empty disk would not show

    @property
    def as_found(self) -> dict[Point, Any]:
        """Its controls."""
        return {(model, name): value for model, name, value in self.to_restore or () if not isinstance(value, list)}

    @property
    def lasting(self) -> dict[Point, list[Any]]:
        """Its curve and its caps, if an agent sets them: each as it was found, and then what may be an agent's."""
        return {(model, name): value for model, name, value in self.to_restore or () if isinstance(value, list)}

    @property
    def lasting_with_rises(self) -> dict[Point, list[Any]]:
        return {point: entry + self.rises_w * (point[1] == "WMax") for point, entry in self.lasting.items()}

    @property
    def has_curve(self) -> bool:
        return any(name == "curve" for _, name in self.lasting)

    @property
    def has_caps(self) -> bool:
        return any(name != "curve" for _, name in self.lasting)

    @property
    def overwritten(self) -> set[Point]:
        """Those of `lasting` that may hold an agent's value."""
        return {point for point, entry in self.lasting.items() if entry[1:]}

    def with_lasting(self, lasting: dict[Point, list[Any]]) -> list[list[Any]]:
        """For `to_restore`."""
        return [[*point, value] for point, value in (self.as_found | lasting).items()]

    def note(self) -> bytes:
        fields = {name: value for name, value in asdict(self).items() if value != getattr(State(), name)}
        fields.pop("engaged", None)
        return zlib.compress(json.dumps(fields, separators=(",", ":")).encode()) if fields else b""

    @classmethod
    def of(cls, engagement: Engagement) -> "State":
        fields = json.loads(zlib.decompress(engagement.note)) if engagement.note else {}
        was_idle, soc = fields.pop("was_idle", False), fields.pop("reserve_soc", 0)  # as 0.2.0 noted its orders
        fields.setdefault("order_mark", SOME_PAUSE if was_idle else of_reserve(soc))
        return cls(engagement.engaged, **fields)


class ReplicatedState:
    """The driver's thread uses `now`, `may_write` and `save`; the control loop uses the rest."""

    def __init__(self, device: int, clock: Callable[[], float] = time.monotonic) -> None:
        self.now = State()
        self.write_until_s = -math.inf
        self._device, self._clock = device, clock
        self._engagement = Engagement()
        self._saves: dict[Request, Future[None]] = {}
        self._background: Future[None] = Future()
        self._unsent: queue.SimpleQueue[Request] = queue.SimpleQueue()

    @property
    def may_write(self) -> bool:
        """To the inverter. It runs out by itself, so a thawed driver cannot get ahead of the control loop."""
        return self._clock() < self.write_until_s

    def save(self, waits_on: Callable[[], bool] = bool, /, **changes: Any) -> None:
        """`now` changes once most neighbors have synced it. Raises OSError, unless it `waits_on` for that."""
        saved = self.begin_saving(**changes)
        try:
            while wait([saved], _SAVE_S).not_done and waits_on():
                pass
        finally:
            is_given_up = saved.cancel()
        if is_given_up:
            raise TimeoutError("too few of its neighbors have stored it")

    def save_in_background(self, **changes: Any) -> Future[None]:
        """Any later save cancels it, since a repeat of it would undo that one."""
        self._background = self.begin_saving(**changes)
        return self._background

    def begin_saving(self, **changes: Any) -> Future[None]:
        self._background.cancel()
        if len(note := replace(self.now, **changes).note()) > NOTE_LIMIT_BYTES:
            raise OSError(f"it takes {len(note)} bytes, and a record has room for {NOTE_LIMIT_BYTES}")
        request_id, engaged = secrets.token_hex(8), changes.get("engaged")
        request = Request(request_id, self._device, "note", seen_version=LATEST_VERSION, note=note, engaged=engaged)
        saved = self._saves[request] = Future()
        self._unsent.put(request)
        return saved

    def follow(self, engagement: Engagement) -> None:
        if engagement != self._engagement:
            self._engagement, self.now = engagement, State.of(engagement)

    def requests(self) -> list[Request]:
        """To be submitted."""
        return [self._unsent.get() for _ in range(self._unsent.qsize())]

    def hear(self, answer: Answer) -> None:
        """After `follow`."""
        if answer.status != "acknowledged" and not self._saves[answer.request].cancelled():
            self._unsent.put(answer.request)
        elif (saved := self._saves.pop(answer.request)).set_running_or_notify_cancel():
            saved.set_result(None)
