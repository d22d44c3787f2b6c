"""A running machine's credential, which takes news from any thread and keeps it through restarts."""

import contextlib
import secrets
import ssl
import threading
from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.signatures import is_signed
from fairvolt.errors import InputError
from fairvolt.keys.credential import Credential, credential_in
from fairvolt.keys.credential_file import read_credential, write_credential
from fairvolt.keys.first_start import FirstStart
from fairvolt.keys.frame_key import FrameKey
from fairvolt.keys.revocations import Revocations, revocations_in
from fairvolt.keys.tls import server_context
from fairvolt.keys.waking import Waking
from fairvolt.logs import log
from fairvolt.saving import Saver, log_failure, read_whole, set_aside, write_whole
from fairvolt.store.quorums import are_enough_informants

FILE_NAME = "credential"


class Keyring:
    def __init__(self, credential: Credential, source: Path | None = None) -> None:
        """`source` is the file that has its text."""
        self.credential = self._first = credential
        self.revocations = revocations_in(*credential.lists)
        self.fuller_lists: tuple[Fact, ...] = ()  # earlier ones, which name thieves that the latest had no room for
        self.serials = frozenset([credential.serial])  # the serial numbers that it has had since its start
        self.boot = secrets.randbits(32)  # tells its starts apart, for `store.acknowledgment`
        self.peers: set[int] = set()  # numbers that it knows to be in use
        self.linked: set[int] = set()  # its peers in this start
        self.consulted: set[int] = set()  # the peers that have proved to be alive, and whose revocations it has
        self.waking = Waking()
        self.edition: dict[str, object] = {}  # of a host's or a grid process's folder
        self.installation: dict[str, object] = {}  # a box's: whether it waits for a `first_start`, and its witnesses
        self.first_start: FirstStart | None = None
        self.oldest_frame_key: int | None = None  # the version of the oldest that a box which broadcasts still takes
        self.roster = ""  # of a box's file
        self.tls: ssl.SSLContext = server_context(credential)
        self._source, self._lock = source, threading.Lock()
        self._saver: Saver[Credential] | None = None

    @property
    def saved(self) -> Credential:
        return self._saver.saved if self._saver else self._first

    @property
    def runs_on(self) -> dict[str, object]:
        """A caller sees by it whether its own folder is outdated."""
        witnesses = self.installation.get("witnesses", [])
        return self.edition or {"boxes": [*self.peers], "roster": self.roster, "witnesses": witnesses}

    @property
    def has_caught_up(self) -> bool:
        """Any start may be on an old disk, so it may lack a revocation until enough peers have told theirs."""
        return are_enough_informants(len(self.consulted), len(self.linked))

    def keep_in(self, data: Path) -> None:
        """Call it before any peer is added."""
        if content := read_whole(path := data / FILE_NAME):
            try:
                self._adopt(self.credential.merged(credential_in(content.decode().strip())))
            except ValueError as error:
                with contextlib.suppress(OSError):
                    set_aside(path, str(error))
        self._saver = Saver(lambda credential: self._save(path, credential), self.credential, log_failure)
        self._saver.confirm(path, self._first)

    def take(self, offered: Credential) -> None:
        """Takes whatever is new in the offered credential. Raises ValueError if that is another machine's."""
        with self._lock:
            if (merged := self.credential.merged(offered)) != self.credential:
                self._adopt(merged)
                if self._saver:
                    self._saver.offer(merged)
            passed_over = (each for each in offered.lists if each not in merged.lists)
            self.revocations = self._knowing(self.revocations, passed_over, merged.trusted)

    def take_revocations(self, signed: Fact) -> None:
        self.take(self.credential._replace(revocations=signed))

    def take_frame_key(self, signed: FrameKey) -> None:
        self.take(self.credential._replace(frame_key=signed))

    def close(self) -> None:
        if self._saver:
            self._saver.close()

    def _adopt(self, credential: Credential) -> None:
        if credential.serial != self.credential.serial:
            self.serials |= {credential.serial}
            self.tls = server_context(credential)
        latest = replace(revocations_in(*credential.lists), dropped=self.revocations.dropped)
        self.revocations = self._knowing(latest, self.credential.lists, self.credential.trusted)
        self.credential = credential
        log("keys", serial=credential.serial, revocations=self.revocations.version)
        if self.revocations.voids(credential.link.badge):
            advice = f"its peers will not talk to it. If it was not stolen, see `fairvolt reissue {credential.name}`"
            log("credential_void", level="error", problem=f"its credential was revoked or rotated out, so {advice}")

    def _knowing(self, latest: Revocations, earlier: Iterable[Fact], trusted: bytes) -> Revocations:
        """What a thief has signed stays on disks. So it must stay void when a list drops that machine's name."""
        for each in sorted(earlier, reverse=True):
            thefts = revocations_in(each).thefts.items()
            dropped = {
                machine: serial for machine, serial in thefts if not latest.is_revoked_since(machine, serial - 1)
            }
            if dropped and is_signed(each, trusted):
                latest = replace(latest, dropped={**latest.dropped, **dropped})
                self.fuller_lists += (each,)
        return latest

    def _save(self, path: Path, credential: Credential) -> None:
        write_whole(path, f"{credential.text()}\n".encode(), secret=True)
        if self._source and _standing(credential) > _standing(self.saved):
            try:  # so that it also outlasts the loss of its data
                if _standing(there := read_credential(self._source)) < _standing(credential):
                    write_credential(self._source, there.merged(credential))
            except (OSError, ValueError, InputError) as error:
                log("credential_not_copied", level="warning", problem=str(error))


def _standing(credential: Credential) -> tuple[int, int]:
    return credential.lineage.stage if credential.lineage else 0, credential.serial
