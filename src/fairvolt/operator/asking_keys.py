"""Calls to the machines about their keys."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import reduce

from fairvolt.host.api_client import Access, call
from fairvolt.host.api_gate import revocations_told
from fairvolt.host.api_messages import KEYS_PATH
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations, revocations_in
from fairvolt.operator.client import CONCURRENT_REQUESTS
from fairvolt.operator.log import Json

_CALL_S = 3.0


def ask_keys(
    access: Access,
    machines: Sequence[Machine],
    message: Callable[[Machine], Json | None] = lambda _: None,
    path: str = KEYS_PATH,
) -> dict[Machine, Json]:
    answers = ask_each(access, machines, message, path)
    return {machine: answer if "status" in answer else {"status": "retry"} for machine, answer in answers.items()}


def ask_each(
    access: Access, machines: Sequence[Machine], message: Callable[[Machine], Json | None], path: str
) -> dict[Machine, Json]:
    def ask(machine: Machine) -> Json:
        answer = call(machine.address, access, path, message(machine), _CALL_S)[1]
        return answer if isinstance(answer, dict) else {}

    with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
        return dict(zip(machines, pool.map(ask, machines), strict=True))


def known_revocations(access: Access, machines: Sequence[Machine], authority: bytes) -> Revocations:
    """The caller's own, merged with those of each machine that answers."""
    theirs = (each for answer in ask_keys(access, machines).values() for each in lists_in(answer, authority))
    return reduce(Revocations.merged, theirs, access.revocations())


def lists_in(answer: Json, authority: bytes) -> list[Revocations]:
    with suppress(ValueError):
        return [*map(revocations_in, revocations_told(answer, authority))]
    return []
