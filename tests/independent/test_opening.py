"""Only the steps by which a leaving roof's limit opens may pass its cut."""

import pytest

from independent.agents.commands import CONTROLS, Command
from independent.agents.opening import leaving_spans, leaving_steps

LIMIT = CONTROLS[1]
CALLS = [
    {"request": {"id": "a", "kind": "retire"}, "sent_s": sent_s, "answered_s": sent_s + 3, "code": code}
    for sent_s, code in ((10, 503), (13, 200), (30, 200))
]


def write(t_s, start=0, points=LIMIT.values, is_enabled=1):
    return {"t_s": t_s, "start": start, "points": points, "after": {LIMIT.enable: is_enabled}}


@pytest.mark.parametrize(
    ("step", "kw", "between", "opens"),
    [
        (write(12), 3, [], True),
        (write(9), 3, [], False),
        (write(17), 3, [], False),
        (write(12), 5, [], False),
        (write(12, start=1), 3, [], False),
        (write(12, points=[LIMIT.enable]), 3, [], False),
        (write(12), 3, [write(11, points=[LIMIT.enable], is_enabled=0)], False),
    ],
    ids=["a step", "unasked", "acknowledged", "a leap", "another start", "enabled anew", "after its end"],
)
def test_a_write_opens_a_limit_only_as_a_step_of_an_unanswered_retirement(step, kw, between, opens):
    commands = [Command(LIMIT, 2, first := write(8)), Command(LIMIT, kw, step)]
    assert [*leaving_steps(commands, [first, *between, step], leaving_spans(CALLS, "retire"), 0.5, 0.3)] == commands[
        1:
    ] * opens


@pytest.mark.parametrize(("kvar", "winds_down"), [(-1, True), (-3, False)])
def test_vars_may_only_fall_meanwhile(kvar, winds_down):
    writes = [write(t_s) | {"after": {CONTROLS[0].enable: 1}} for t_s in (8, 12)]
    commands = [Command(CONTROLS[0], amount, each) for amount, each in zip((-2, kvar), writes, strict=True)]
    assert [*leaving_steps(commands, writes, leaving_spans(CALLS, "retire"), 0.5, 0.3)] == commands[1:] * winds_down


def test_a_refused_request_excuses_nothing():
    assert not leaving_spans([CALLS[0], CALLS[1] | {"code": 409}], "retire")
