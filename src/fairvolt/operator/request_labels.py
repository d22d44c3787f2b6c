"""A device remembers a request's id for good, so each of a scenario's requests keeps its own through all editions."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fairvolt.scenario.join import ABSENCE
from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.model import Event, Scenario

REQUEST_KINDS = ("enroll", "retire", "capacity")


class Labeled(NamedTuple):
    label: str  # at first its place among the events
    place: int
    content: str


def labeled(scenario: Scenario, earlier: Sequence[Sequence]) -> dict[int, Labeled]:
    """The scenario's requests by their places. `earlier` has the requests of all earlier editions."""
    due = (event for event in scenario.events if event.at_s < NEVER_S and event.number != ABSENCE)
    requests = [event for event in due if event.kind in REQUEST_KINDS]
    unclaimed = {(place, content): label for label, place, content in earlier}
    spent, found = set(unclaimed.values()), dict[int, Labeled]()
    for event in requests:
        if label := unclaimed.pop(key := (event.number, _content(event)), None):
            found[event.number] = Labeled(label, *key)
    for event in (event for event in requests if event.number not in found):
        alike = {label for (_, content), label in unclaimed.items() if content == _content(event)}
        fresh = f"{event.number}.{len(earlier)}" if str(event.number) in spent else str(event.number)
        label = min(alike and alike - {each.label for each in found.values()}, default=fresh)
        found[event.number] = Labeled(label, event.number, _content(event))
    return found


def with_those_of(scenario: Scenario, earlier: Sequence[Sequence]) -> list[tuple]:
    return list(dict.fromkeys([*map(tuple, earlier), *labeled(scenario, earlier).values()]))


def latecomers(
    new: Scenario, earlier: Scenario, requests: Sequence[Sequence], known: Mapping[str, Sequence[int]]
) -> dict[str, list[int]]:
    """By label, the devices that came under a request in a later edition, which may start only after it was due."""

    def hit_in(scenario: Scenario) -> dict[str, set[int]]:
        labels = labeled(scenario, requests)
        events = (event for event in scenario.events if event.number in labels)
        return {labels[event.number].label: set(scenario.devices.id[event.devices].tolist()) for event in events}

    before, found = hit_in(earlier), {label: list(ids) for label, ids in known.items()}
    for label, ids in hit_in(new).items():
        if added := ids - before.get(label, ids):
            found[label] = sorted(added.union(known.get(label, ())))
    return found


def _content(event: Event) -> str:
    return f"{event.kind} {float(event.fields.get('scale', 1))} at {event.tick}"
