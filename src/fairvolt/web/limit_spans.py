"""When each export limit of a run is in force, by its order events and the audit's order of precedence."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise, takewhile
from typing import Any, NamedTuple

from fairvolt.audit.durability.limits import by_precedence
from fairvolt.scenario.model import Event
from fairvolt.scenario.order_events import lasts_s, order_id, with_id
from fairvolt.units import TICKS_PER_S
from fairvolt.web.orders import is_sure


@dataclass(eq=False)
class LimitSpan:
    fields: Mapping[str, Any]  # as first given
    given_at: int  # this and the next three are ticks
    begins_at: int
    until: float
    ends_at: float  # by its time, a resume, or a later limit that outlasts it
    events: list[Event] = field(default_factory=list)

    @property
    def is_standing(self) -> bool:
        return bool(self.fields.get("standing"))

    @property
    def ever_begins(self) -> bool:
        return any(map(is_sure, self.events)) and self.begins_at < self.ends_at

    def outlasts(self, other: "LimitSpan") -> bool:
        return self.is_standing == other.is_standing and self.until >= other.until


class LimitChange(NamedTuple):
    tick: float
    zone: str
    old: LimitSpan | None
    new: LimitSpan | None


def limit_spans(orders: Iterable[Event]) -> dict[str, list[LimitSpan]]:
    """By zone, with the highest precedence first. One that was never acknowledged ends as it begins."""
    spans, latest = defaultdict[str, list[LimitSpan]](list), dict[tuple[str, int], LimitSpan]()
    for event in sorted(orders, key=lambda event: event.tick):
        fields, zone = with_id(event), event.fields["zone"]
        for name in fields.get("ends", ()) if is_sure(event) else ():
            if ended := latest.pop((zone, order_id(name)), None):
                ended.ends_at = min(ended.ends_at, event.tick)
        if fields["order"] == "limit":
            span = latest.get(key := (zone, order_id(fields["id"])))
            if not span or not _is_about(event, span, spans[zone]):
                spans[zone].append(span := _given(event))
            span.events.append(event)
            latest[key] = span
    return {zone: _with_ends(by_precedence(own)) for zone, own in spans.items()}


def limit_changes(spans: Mapping[str, Sequence[LimitSpan]]) -> Iterator[LimitChange]:
    for zone, own in spans.items():
        ticks = sorted({-1, *(tick for span in own for tick in (span.begins_at, span.ends_at))} - {math.inf})
        binding = [next((span for span in own if span.begins_at <= tick < span.ends_at), None) for tick in ticks]
        for tick, (old, new) in zip(ticks[1:], pairwise(binding), strict=True):
            if new is not old:
                yield LimitChange(tick, zone, old, new)


def _is_about(event: Event, span: LimitSpan, of_zone: Sequence[LimitSpan]) -> bool:
    """Otherwise it gives a new limit with the same id."""
    if span.fields["share"] != event.fields["share"] or span.until < event.tick:
        return False
    if event.fields.get("held_by"):
        return True
    later = takewhile(lambda each: each is not span, by_precedence(of_zone))
    return not any(each.outlasts(span) and each.ever_begins and each.begins_at <= event.tick for each in later)


def _given(event: Event) -> LimitSpan:
    begins_at = event.tick + round(event.fields.get("in_s", 0) * TICKS_PER_S)
    until = event.tick + round(lasts_s(event.fields) * TICKS_PER_S, 0)
    return LimitSpan(event.fields, event.tick, begins_at, until, until)


def _with_ends(ranked: list[LimitSpan]) -> list[LimitSpan]:
    begun: list[LimitSpan] = []
    for span in ranked:
        if not any(map(is_sure, span.events)):
            span.ends_at = span.begins_at
        has_begun = span.ever_begins
        span.ends_at = min([span.ends_at, *(each.begins_at for each in begun if each.outlasts(span))])
        begun += [span] * has_begun
    return ranked
