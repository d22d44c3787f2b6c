"""What operators asked for during a run, in words. The scenario's own requests are among its events."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

from fairvolt.audit.durability.requests import Request
from fairvolt.web.events import named_or_counted


def requests_for_page(requests: Iterable[Request], unlogged: Iterable[Mapping[str, Any]]) -> list[dict[str, Any]]:
    """Those of one second that read alike are one. `unlogged` has the changes that only the record shows."""
    alike: dict[tuple[int, str, str], dict[Request, float]] = defaultdict(dict)
    for request in requests:
        for sent_s, outcome in () if request.is_scripted else _outcomes(request):
            alike[math.floor(sent_s), request.kind, outcome].setdefault(request, sent_s)
    told = [
        _row([(sent_s, request.device) for request, sent_s in group.items()], _what(kind, [*group]), outcome)
        for (_, kind, outcome), group in alike.items()
    ]
    changes: dict[int, list[tuple[float, str]]] = defaultdict(list)
    for change in unlogged:
        changes[math.floor(change["t_s"])].append((change["t_s"], change["device"]))
    return told + [_row(group, "A change by a request that was not logged") for group in changes.values()]


def _row(times_and_devices: Sequence[tuple[float, str]], what: str, outcome: str = "") -> dict[str, Any]:
    times_s, devices = zip(*times_and_devices, strict=True)
    return {"at_s": min(times_s), "text": f"{what}: {named_or_counted(sorted(set(devices)), 'devices')}{outcome}"}


def _what(kind: str, requests: Sequence[Request]) -> str:
    if kind != "capacity":
        return f"An operator asks to {kind}"
    (scale, kva), *others = {(request.scale, request.kva) for request in requests}
    if others:
        return "An operator asks for new ratings"
    return f"An operator asks for {f'a rating of {kva:g} kVA' if scale is None else f'{scale:g} times the rating'}"


def _outcomes(request: Request) -> Iterator[tuple[float, str]]:
    """A try that follows the acknowledged one changes nothing."""
    for sent_s, status in request.tries:
        yield sent_s, {"acknowledged": "", "refused": " (refused)"}.get(status, " (not acknowledged)")
        if status == "acknowledged":
            return
