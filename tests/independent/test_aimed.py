"""A short aimed drill, and proof that its judge can fail. Only promises without a deadline are asserted."""

from copy import deepcopy

from independent.aimed.answers import judge_answers_alone
from independent.aimed.stage import Aimed, perform_aimed
from independent.verdicts import Verdicts

TIMELESS = {"safety", "durability", "idempotence", "epochs"}
DOCTORED = [  # a change to the last look at the device, or to its code
    ("durability", "acknowledged changes hold", {"scale": 1.0, "version": 9001}, 200),
    ("idempotence", "an id takes effect once", {"scale": 0.25, "version": 9001}, 200),
    ("epochs", "a version has one content", {"state": "retired"}, 200),
    ("epochs", "never lower than before", {"epoch": 0}, 200),
    ("safety", "status shows an output inside the rating", {"p_kw": 50}, 200),
    ("durability", "its host never denies a known device", {}, 404),
]


def test_a_cut_outlasts_a_power_cut_and_answers_that_deny_it_are_caught(tmp_path):
    played = []

    def cut_twice(stage):
        name = stage.quiet_devices(0)[0]
        for _ in range(2):
            assert stage.ask(name, "cut", scale=0.5)["status"] == "acknowledged"
        played.extend([stage, stage.status(name)])

    verdicts = perform_aimed(Aimed(cut_twice, 3, clients=0, contested=2), tmp_path / "drill", seed=1)
    assert not TIMELESS & {promise for promise, _ in verdicts.breaches}, verdicts.breach_lines()
    stage, shown = played
    calls = stage.operators.calls
    last = next(call for call in calls if call["answer"] is shown) | {"sent_s": 1e9, "answered_s": 1e9 + 1}
    for promise, rule, fields, code in DOCTORED:
        stage.operators.calls = [*deepcopy(calls), last | {"answer": shown | fields, "code": code}]
        stage.verdicts = Verdicts()
        judge_answers_alone(stage)
        assert (promise, rule) in stage.verdicts.breaches
