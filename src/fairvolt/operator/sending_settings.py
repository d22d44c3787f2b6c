"""Brings boxes to the editions in the folder. A box restarts to take one up, so no two neighbors go together."""

import time
import tomllib
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.host.api_messages import SETTINGS_PATH
from fairvolt.host.edition_pieces import hand_over
from fairvolt.keys.authority import Authority
from fairvolt.keys.credential_file import text_in
from fairvolt.keys.edition import Edition, SignedSettings
from fairvolt.operator.client import CONCURRENT_REQUESTS, Client
from fairvolt.operator.log import Json
from fairvolt.operator.outdated import OUTDATED
from fairvolt.wire.folder import ClusterFolder

_SENT_AT_ONCE = 4  # they share the entry box's air
_ROUND_S = 2.0
_TRIES = 3  # to reach a box, before the others go on without it


class Wanted(NamedTuple):
    box: int
    edition: Edition
    neighbors: frozenset[int]
    text: str


def wanted_by(folder: ClusterFolder, box: int) -> Wanted:
    if not (path := folder.settings_path(box)).exists():
        raise InputError(f"{path}: is missing; `fairvolt prepare --agents` with this folder as --out writes it")
    with suppress(ValueError, KeyError, TypeError, AttributeError):
        fields = tomllib.loads(text := text_in(path))
        if fields["controller"]["id"] == box:
            return Wanted(box, Edition.named(fields["edition"]), frozenset(map(int, fields["neighbors"])), text)
    raise InputError(f"{path}: is not as `fairvolt prepare` wrote it; prepare again")


class Sending:
    def __init__(
        self, client: Client, authority: Authority, wanted: dict[str, Wanted], known_ids: Sequence[str] | None
    ) -> None:
        """With `known_ids`, a box that has another folder's edition is left alone."""
        self._client, self._authority, self._wanted, self._known_ids = client, authority, wanted, known_ids
        self._states: dict[str, Json] = {name: {} for name in wanted}
        self._sent: set[str] = set()

    def answers(self, patience_s: float) -> Iterator[tuple[str, Json]]:
        """Each box's answer, as it is settled. It waits `patience_s` for each turn."""
        for _ in range(_TRIES):
            self._ask([name for name, state in self._states.items() if "running" not in state])
        left = [name for name, state in self._states.items() if "running" in state and self._is_open(name)]
        yield from ((name, self._answer(name)) for name in self._wanted if name not in left)
        late: set[str] = set()  # they may be waiting for a new neighbor whose turn comes after theirs
        while left:
            turn, until_s = self._apart(left), time.monotonic() + patience_s
            left = [name for name in left if name not in turn]
            while turn:
                with ThreadPoolExecutor(_SENT_AT_ONCE) as pool:
                    [*pool.map(self._send, filter(self._lacks_it, turn))]
                time.sleep(_ROUND_S)
                self._ask([*filter(self._is_open, turn)])
                settled = [name for name in turn if not self._is_open(name) or time.monotonic() > until_s]
                again = [name for name in settled if left and self._is_open(name) and name not in late]
                yield from ((name, self._answer(name)) for name in settled if name not in again)
                left, late = left + again, late.union(again)
                turn = [name for name in turn if name not in settled]

    def _apart(self, names: Sequence[str]) -> list[str]:
        """The next turn's boxes.

        Those that already run their edition come last, since a new box waits for its neighbors.
        """
        chosen, near = [], set[int]()
        for name in names:
            wanted = self._wanted[name]
            running = Edition.named(self._states[name].get("running", str(Edition())))
            if wanted.box not in near and running.id != wanted.edition.id:
                chosen.append(name)
                near |= wanted.neighbors
        return chosen or [*names]

    def _ask(self, names: Sequence[str]) -> None:
        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            self._states |= zip(names, pool.map(partial(self._call, message=None), names), strict=True)

    def _call(self, name: str, message: Json | None) -> Json:
        return self._client.call_host(name, SETTINGS_PATH, message)

    def _lacks_it(self, name: str) -> bool:
        if "saved" not in (state := self._states[name]) or not self._is_open(name):
            return False
        saved = Edition.named(state["saved"])
        return saved.id != self._wanted[name].edition.id or saved.number < state["least_number"]

    def _send(self, name: str) -> None:
        (box, edition, _, text), state = self._wanted[name], self._states[name]
        number = max(edition.number, Edition.named(state["saved"]).number + 1, state["least_number"])
        signed = self._authority.publishing(SignedSettings.of(box, edition._replace(number=number), text))
        self._sent.add(name)
        self._states[name] = hand_over(signed, partial(self._call, name))

    def _is_open(self, name: str) -> bool:
        return self._answer(name)["status"] == "retry"

    def _answer(self, name: str) -> Json:
        if "running" not in (state := self._states[name]):
            is_unknown = "there are only POST" in state["reason"]
            return {"status": state["status"], "reason": "it runs 0.3.0; upgrade it" if is_unknown else state["reason"]}
        running, saved = Edition.named(state["running"]), Edition.named(state["saved"])
        if self._known_ids is not None and saved.number and saved.id not in self._known_ids:
            reason = f"{OUTDATED}: this box has edition {saved.number} of another. Use that one, or --overrule"
            return {"status": "refused", "reason": reason}
        if running.id != self._wanted[name].edition.id or state["waits"]:
            return {"status": "retry", "edition": running.number, "reason": state["waits"] or "it has yet to take them"}
        return {"status": "acknowledged", "edition": running.number, "was_sent": name in self._sent}
