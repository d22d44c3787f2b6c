"""A controller that has just started, or has been switched into a zone, may lack orders until it has caught up."""

from abc import ABC, abstractmethod
from collections import ChainMap
from collections.abc import Collection, Mapping
from typing import NamedTuple

from fairvolt.control.frames import Delivery
from fairvolt.control.orders.order import Order
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import Fleet
from fairvolt.units import Array


class RowFlags(NamedTuple):
    running: Array
    fresh: Array  # it has a new measurement
    granted: Array  # it holds an epoch


class Place(NamedTuple):
    device: int
    host: int
    zone: int
    home: int  # its zone by the tables
    crossing_ticks: int
    is_stepper: bool


class Review(NamedTuple):
    """What a controller's facts have just been found to say."""

    tick: int
    standing: Collection[Order]
    end_ticks: dict[Order, float]  # also of those whose time is over
    untimed: set[Order]  # whose ends rest on this machine's clock alone


class Doubts(ABC):
    """All fields are by device. A box ends its doubts by asking its neighbors, and a host by its cell's store."""

    def __init__(self) -> None:
        self.starts: dict[int, int] = {}  # the restraints that it had, and that its disk may not show
        self.moves: dict[int, int] = {}  # the zone that it has left, and whose orders it still obeys
        self.devices: Mapping[int, int] = ChainMap(self.starts, self.moves)
        self.unreviewed: set[int] = set()  # whose orders are to be looked at again

    @property
    @abstractmethod
    def is_busy(self) -> bool:
        """Whether `step` has something to do."""

    def presumed(self, device: int) -> int:
        """The restraints that the device keeps to, beside the orders that it holds."""
        return self.starts.get(device, 0)

    def presumed_depth(self, device: int) -> float:
        """The depth of the export limit that the device keeps to, beside the limits that it holds."""
        return 0.0

    def start(self, devices: Collection[int]) -> None:
        for device in self.devices.keys() & devices:
            self.starts.pop(device, None)
            self.moves.pop(device, None)
            self.unreviewed.add(device)

    def note_move(self, device: int, left_zone: int) -> None:
        self.moves[device] = left_zone

    @abstractmethod
    def step(self, fleet: Fleet, placement: Placement, measured: Array, flags: RowFlags, heard: Delivery) -> None:
        """Begins and ends doubts. `heard` still has its digests."""

    @abstractmethod
    def inherited(self, place: Place, unended: Collection[Order]) -> set[Order]:
        """The orders of its former home zones that still bind the device."""

    @abstractmethod
    def note_review(self, device: int, review: Review) -> None: ...
