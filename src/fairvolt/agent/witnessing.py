"""Which of a box's planned neighbors are its witnesses, while some have yet to be installed.

The set changes only between two starts. This list says whom a start asks first, and its record has the last word.
journal/decisions/one-home-at-a-time.md
"""

import json
import math
import random
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple, Protocol

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.settings import AgentSettings
from fairvolt.keys.keyring import Keyring
from fairvolt.logs import log
from fairvolt.saving import read_whole, write_whole
from fairvolt.wire.addresses import Address

FORMAT, FILE_NAME = 1, "witnesses.json"
_IS_NEW = "record_names_them"  # which 0.4.0 did not write

_LISTENING_S = 10.0  # after a start with no witness, for neighbors that an old disk does not know of
_ANSWERING_S = 2.0  # for its answer to reach the office, before it starts again
_SPREAD_S = 3.0  # for each neighbor, so that they do not all start again at once
_CALLING_S, _CALL_GAP_S, _REST_S = 10.0, 1.0, 30.0  # of a call of its witnesses, and after one that some have missed
_TRYING_SHARE, _MOST_TRYING_GAP_S = 0.1, 10.0  # between calls of a newcomer: of the time since it was first heard
_AFTER_FAILURE_S = 150.0


class Link(Protocol):
    def expect(self, number: int, address: Address) -> None: ...

    def call_expected(self) -> None: ...

    def call(self, numbers: Collection[int]) -> None: ...

    def heard_s(self, number: int) -> float: ...


class Witnessing:
    def __init__(self, planned: AgentSettings, data: Path, file: Path | None, keyring: Keyring, is_sure: bool) -> None:
        """It `is_sure` of the stored ones if this process has just run on them."""
        self._path, self._keyring, self._planned = data / FILE_NAME, keyring, {id_ for id_, _ in planned.neighbors}
        self._copy_path = file and file.with_name(f"{file.stem}-{FILE_NAME}")  # so that either may be old
        found = _stored(self._path)
        self._copied = copy.witnesses if self._copy_path and (copy := _stored(self._copy_path)) else set()
        self._stored = found.witnesses | self._copied if found else None
        self.has_old_list = bool(found and found.is_old and found.witnesses == self._stored)
        self._own = self._planned if self._stored is None else self._planned & self._stored
        self.settings = replace(planned, neighbors=[each for each in planned.neighbors if each.id in self._own])
        self.absent = {id_: address for id_, address in planned.neighbors if id_ not in self._own}
        self._first_heard_s: dict[int, float] = {}  # by newcomer
        self._met: set[int] = set()  # those of them that can be witnesses
        is_alone = self.absent and not self._own
        self._listening_until_s = time.monotonic() + _LISTENING_S if is_alone and not is_sure else -math.inf
        self._due_s, self._failed_s = math.inf, -math.inf
        self._calling_since_s = self._called_s = self._tried_s = -math.inf

    @property
    def planned(self) -> frozenset[int] | None:
        """None if its witnesses were never chosen among them."""
        return None if self._stored is None else frozenset(self._planned)

    @property
    def is_listening(self) -> bool:
        return time.monotonic() < self._listening_until_s

    def tend(self, link: Link, node: AgentNode, is_replacement: bool, take_up: Callable[[int], None]) -> bool:
        """Returns whether the box must start again, with other witnesses. Call it twice a second."""
        now_s, word, registry = time.monotonic(), self._keyring.first_start, node.registry
        is_listening = registry.is_held
        is_waiting = self._stored is None and registry.is_blank
        if is_listening:
            link.call_expected()
        for number in [each for each in self.absent.keys() - self._first_heard_s if link.heard_s(each) > -math.inf]:
            self._first_heard_s[number] = now_s
            take_up(number)
        self._try_newcomers(link, node)
        for number in registry.answering.intersection(self._first_heard_s) - self._met:
            self._met.add(number)
            self._due_s = min(self._due_s, now_s + _SPREAD_S * len(self._own) * random.random() * (not is_listening))
        self._keyring.installation = {
            "waits": is_waiting,
            "is_replacement": is_replacement or registry.has_copies,
            "witnesses": [] if is_waiting else sorted(self._own | self._met),
        }
        registry.is_held = self.is_listening or (is_listening and bool(self._met))  # until it has stored those
        if (others := registry.recovery.other_witnesses) is not None:
            return self._store({*others})
        if word and is_waiting:
            self._due_s = min(self._due_s, now_s + _ANSWERING_S)
            heard = {each for each in self._planned if link.heard_s(each) > -math.inf}
            return now_s >= self._due_s and self._store({*word.witnesses} | heard | self._copied)
        is_busy = registry.has_requests or node.engager.mode in ("probing", "releasing")
        is_at_leisure = registry.is_current and not is_busy
        is_due = (
            self._met and now_s >= self._due_s and (is_listening or (is_at_leisure and self._have_all_answered(link)))
        )
        return bool(is_due) and self._store((self._stored or set()) | self._met)

    def _try_newcomers(self, link: Link, node: AgentNode) -> None:
        """One that is mounted but not installed may greet, and yet answer nothing. A start would wait for it."""
        now_s = time.monotonic()
        for number in self._first_heard_s.keys() - node.registry.answering:
            gap_s = min(_TRYING_SHARE * (now_s - self._first_heard_s[number]), _MOST_TRYING_GAP_S)
            if now_s > self._tried_s + gap_s and (
                node.registry.is_held or link.heard_s(number) > self._tried_s - _REST_S
            ):
                self._tried_s = now_s
                node.registry.call_neighbors()

    def _have_all_answered(self, link: Link) -> bool:
        """A start may need every witness. So a box that runs gives that up only once each has answered it just now."""
        if (now_s := time.monotonic()) > self._calling_since_s + _CALLING_S + _REST_S:
            self._calling_since_s = now_s
        if now_s > self._calling_since_s + _CALLING_S:
            return False
        silent = [each for each in self._own | self._met if link.heard_s(each) <= self._calling_since_s]
        if silent and now_s >= self._called_s + _CALL_GAP_S:
            self._called_s = now_s
            link.call(silent)
        return not silent

    def _store(self, witnesses: set[int]) -> bool:
        if time.monotonic() < self._failed_s + _AFTER_FAILURE_S:
            return False
        content = json.dumps({"format": FORMAT, "witnesses": sorted(witnesses), _IS_NEW: True}).encode()
        with suppress(OSError):  # its settings may be on a disk that it cannot write to
            if self._copy_path:
                write_whole(self._copy_path, content)
        try:
            write_whole(self._path, content)
        except OSError as error:
            log("cannot_save", level="error", file=str(self._path), problem=str(error))
            self._failed_s = time.monotonic()
            return False
        log("new_witnesses", witnesses=sorted(witnesses))
        return True


class _List(NamedTuple):
    witnesses: set[int]
    is_old: bool


def _stored(path: Path) -> _List | None:
    """None if it was never told. All that are planned are then its witnesses, which is always safe."""
    try:
        if not (content := read_whole(path)):
            return None
        if (fields := json.loads(content))["format"] == FORMAT:
            return _List({*map(int, fields["witnesses"])}, _IS_NEW not in fields)
    except (ValueError, TypeError, KeyError, OverflowError):
        pass
    log("damaged_state", level="error", file=str(path), problem="it holds no list of witnesses")
    return None
