"""What an inverter says that it is, and how that compares with what a record names."""

import re
from enum import Enum, auto
from typing import NamedTuple, Self

from fairvolt.agent.points import IDENTITY
from fairvolt.agent.registers import Registers

_NO_SERIAL = re.compile(r"[0-]*|[Ff]+")  # it has yet to load it
_NO_VERSION = re.compile(r"[0.-]*")


class Match(Enum):
    SAME = auto()
    NEW_FIRMWARE = auto()
    PARTIAL = auto()  # as of an inverter that is starting, or whose gateway has yet to reach it
    OTHER = auto()  # or the same one under a stand-in, which no pattern tells from a true serial number


class Identity(NamedTuple):
    make: str
    model: str
    version: str
    serial: str

    @classmethod
    def read(cls, registers: Registers) -> Self:
        shown = registers.implemented((1, name) for name in IDENTITY)
        return cls(*(str(shown.get((1, name)) or "").strip() for name in IDENTITY))

    def __str__(self) -> str:
        """As a record names it."""
        return " ".join(filter(None, self))

    @property
    def shows_serial(self) -> bool:
        return not _NO_SERIAL.fullmatch(self.serial)

    @property
    def name(self) -> str:
        """By which an installer vouches for it."""
        return self.serial if self.shows_serial else str(self)

    def is_vouched_by(self, setting: bool | str) -> bool:
        return setting is True or str(setting).strip() == self.name

    def is_model_of(self, recorded: str) -> bool:
        return f"{recorded} ".startswith(f"{self.make} {self.model} ")

    def match(self, recorded: str) -> Match:
        if str(self).split() == recorded.split():
            return Match.SAME
        known = self._replace(
            version="" if _NO_VERSION.fullmatch(self.version) else self.version,
            serial=self.serial if self.shows_serial else "",
        )
        if not all(known) and set(str(known).split()) < set(recorded.split()):
            return Match.PARTIAL
        if self.serial and recorded.startswith(self.make) and f" {recorded}".endswith(f" {self.serial}"):
            return Match.NEW_FIRMWARE
        return Match.OTHER
