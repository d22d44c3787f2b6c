"""Only the steps by which a leaving roof's limit opens may pass its cut."""

import pytest

from independent.agents.commands import CONTROLS, Command
from independent.agents.opening import leaving_spans, leaving_steps

LIMIT = CONTROLS[1]
PACE = 0.5, 0.3, 2.5  # the ramp, a poll, and the revert time
CALLS = [
    {"request": {"id": "a", "kind": "retire"}, "sent_s": sent_s, "answered_s": sent_s + 3, "code": code}
    for sent_s, code in ((10, 503), (13, 200), (30, 200))
]


def write(t_s, start=0, points=LIMIT.values, is_enabled=1):
    return {"t_s": t_s, "start": start, "points": points, "after": {LIMIT.enable: is_enabled}}


def steps_in(commands, between=()):
    writes = [*(command.write for command in commands), *between]
    return [*leaving_steps(commands, writes, leaving_spans(CALLS, "retire"), *PACE)]


@pytest.mark.parametrize(
    ("step", "kw", "between", "opens"),
    [
        (write(12), 3, [], True),
        (write(9), 2, [], False),
        (write(12), 5, [], False),
        (write(12, start=1), 3, [], False),
        (write(11, points=[LIMIT.enable]), 3, [write(10.9, is_enabled=0)], True),
        (write(13, points=[LIMIT.enable]), 3, [], False),
        (write(12), 3, [write(11, points=[LIMIT.enable], is_enabled=0)], False),
    ],
    ids=["a step", "unasked", "a leap", "another start", "just lapsed", "enabled anew", "after its end"],
)
def test_a_write_opens_a_limit_only_as_a_step_of_an_unanswered_retirement(step, kw, between, opens):
    commands = [Command(LIMIT, 2, write(8)), Command(LIMIT, kw, step)]
    assert steps_in(commands, between) == commands[1:] * opens


def test_no_step_follows_the_acknowledgment():
    assert not steps_in([Command(LIMIT, 2, write(t_s)) for t_s in (15.9, 16.1)])


def test_each_step_may_be_followed_by_its_enable():
    writes = [write(11), write(11.01, points=[LIMIT.enable]), write(11.3), write(11.31, points=[LIMIT.enable])]
    commands = [Command(LIMIT, kw, each) for kw, each in zip((2, 2, 2.1, 2.1), writes, strict=True)]
    assert steps_in(commands) == commands[1:]


@pytest.mark.parametrize(("kw", "opens"), [(3, True), (4, False)])
def test_a_limit_may_dip_and_come_back_as_its_whole_rises(kw, opens):
    writes = [write(11), write(11.1), write(11.11, points=["WMax"])]
    commands = [Command(LIMIT, amount, each) for amount, each in zip((3, 1.5, kw), writes, strict=True)]
    assert steps_in(commands) == commands[1 : 2 + opens]


@pytest.mark.parametrize(("kvar", "winds_down"), [(-1, True), (-3, False)])
def test_vars_may_only_fall_meanwhile(kvar, winds_down):
    writes = [write(t_s) | {"after": {CONTROLS[0].enable: 1}} for t_s in (8, 12)]
    commands = [Command(CONTROLS[0], amount, each) for amount, each in zip((-2, kvar), writes, strict=True)]
    assert steps_in(commands) == commands[1:] * winds_down


def test_a_refused_request_excuses_nothing():
    assert not leaving_spans([CALLS[0], CALLS[1] | {"code": 409}], "retire")
