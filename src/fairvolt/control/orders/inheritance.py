"""A device that new tables put in another zone stays under the orders that it had, until each ends."""

import struct
from collections.abc import Collection
from typing import NamedTuple

from fairvolt.control.facts.fact import MOST_CHECKSUMS, NO_ZONE, Fact, FactKind
from fairvolt.control.facts.gossip import Facts
from fairvolt.control.orders.order import Order, OrderKind

_KEY = FactKind.HOME.value, 0


class HomeNote(NamedTuple):
    """A controller's disk has one from its first order on."""

    zone: int  # its home when it was written
    subjects: tuple[int, ...]  # of the orders that it had inherited by then


def home_noted(facts: Facts, device: int) -> HomeNote | None:
    if not (fact := held_home_note(facts, device)) or len(fact.value) < 4:
        return None
    zone, *subjects = struct.unpack_from(f"<{len(fact.value) // 4}I", fact.value)
    return HomeNote(zone, (*subjects,))


def inherited(note: HomeNote | None, home: int, unended: Collection[Order]) -> set[Order]:
    """The inherited orders among those that the device holds."""
    if not note or (note.zone == home and not note.subjects):
        return set()
    foreign = (each for each in unended if each.zone != home and each.kind != OrderKind.OPT_OUT)
    return {each for each in foreign if each.zone == note.zone or each.fact().subject in note.subjects}


def lost_with_disk(former_home: int | None, was_idle: bool, unended: Collection[Order]) -> set[Order]:
    """All orders that a device may have inherited, if its note is gone and some order bound it."""
    of_zone = (each for each in unended if each.zone == former_home and each.kind != OrderKind.OPT_OUT)
    return {each for each in of_zone if was_idle or not each.idles}


def note_home(
    facts: Facts, device: int, home: int, unended: Collection[Order], own: Collection[Order], drops_some: bool = False
) -> Fact | None:
    """Notes that the device is at `home`, and has inherited its `own` orders. Returns the note if that is news."""
    note, held = home_noted(facts, device), held_home_note(facts, device)
    if note:
        is_news = note.zone != home or any(each.fact().subject not in note.subjects for each in own)
    else:
        is_news = any(each.kind != OrderKind.OPT_OUT for each in unended)
    if not (is_news or drops_some):
        return None
    lasting = sorted((each.fact() for each in own), key=lambda fact: fact.version)[-MOST_CHECKSUMS:]
    value = struct.pack(f"<{1 + len(lasting)}I", home, *(fact.subject for fact in lasting))
    facts.keep_private(device, fact := own_home_note(held.version + 1 if held else 0, value))
    return fact


def held_home_note(facts: Facts, device: int) -> Fact | None:
    return facts.held_by(device).get(_KEY)


def as_if_still_in(zone: int, note: bytes) -> bytes:
    """With that note, a device that has left the zone inherits all its orders anew."""
    return struct.pack("<I", zone) + note[4:]


def own_home_note(version: int, value: bytes) -> Fact:
    return Fact(*_KEY, version, (NO_ZONE,), value)
