"""The answers that wait for the next tick. Each goes to its device's row as it comes, so the tick sorts nothing."""

from typing import Annotated

import numpy as np

from fairvolt.array_types import Int32s
from fairvolt.compiled import Flags, array_of, kernel
from fairvolt.units import Array
from fairvolt.wire.answers import ANSWER

_MOST_FOR_A_DEVICE = 32  # between two ticks
_NOWHERE = -1

_Answers = Annotated[Array, array_of(ANSWER)]
_GivenAnswers = Annotated[Array, array_of(ANSWER, read_only=True)]


class Arrivals:
    """A device's first answer lies in the first layer, its second in the next, and so on."""

    def __init__(self, ids: Array, hosts: Array) -> None:
        self._hosts = hosts.astype(np.int32)
        self._row_of_id = np.full(int(ids.max(initial=0)) + 1, _NOWHERE, np.int32)
        self._row_of_id[ids] = np.arange(len(ids))
        self._layers: list[tuple[Array, Array]] = []  # the answers, and which of them have come
        self._used = 0

    def add(self, answers: Array, host: int) -> None:
        """Drops those that a host gives for another's device."""
        is_left = np.ones(len(answers), bool)
        for depth in range(_MOST_FOR_A_DEVICE):
            if depth == len(self._layers):
                self._layers.append((np.empty(len(self._hosts), ANSWER), np.zeros(len(self._hosts), bool)))
            self._used = max(self._used, depth + 1)
            if not _place(answers, is_left, host, self._row_of_id, self._hosts, *self._layers[depth]):
                return

    def take(self, ends: Array) -> list[list[Array]]:
        """Each layer, split before these rows. They are valid until the next `add`."""
        taken = []
        for answers, has_come in self._layers[: self._used]:
            parts = zip(np.split(answers, ends), np.split(has_come, ends), strict=True)
            taken.append([own if come.all() else own.compress(come) for own, come in parts])
            has_come[:] = False
        self._layers, self._used = self._layers[:2], 0
        return taken

    def take_over(self, earlier: "Arrivals") -> None:
        """After the part has gained devices."""
        for answers, has_come in earlier._layers[: earlier._used]:
            for host in np.unique(earlier._hosts[has_come]).tolist():
                self.add(answers.compress(has_come & (earlier._hosts == host)), host)


@kernel
def _place(
    given: _GivenAnswers, is_left: Flags, host: int, row_of_id: Int32s, hosts: Int32s, into: _Answers, has_come: Flags
) -> int:
    """Returns how many are left, since their device has an answer in this layer already."""
    left = 0
    for at in range(len(given)):
        device = given[at]["report"]["device"]
        if not is_left[at] or device >= len(row_of_id) or given[at]["command"]["device"] != device:
            continue
        row = row_of_id[device]
        if row != _NOWHERE and hosts[row] == host:
            is_left[at] = has_come[row]
            left += has_come[row]
            if not has_come[row]:
                into[row], has_come[row] = given[at], True
    return left
