"""Sees some changes through to their last answers, and logs them for the audit."""

import time
from collections.abc import Callable, Iterator, Sequence

from fairvolt.operator.client import PAUSE_S, Answers, Client
from fairvolt.operator.log import Json, log_line


def settle(
    client: Client, is_new: bool, log: Callable[[list[Json]], None], parcel: Sequence[Json]
) -> Iterator[Answers]:
    """Yields the answers for devices of one host, as they come.

    Only an id that this command made `is_new` for certain.
    """
    left, deadline_s = {request["device"]: request for request in parcel}, client.patience.deadline_s
    origins_s: dict[str, float] = {}  # for each that has been sent, when the run's clock was at 0
    latest = Answers()

    def send(states: Answers) -> None:
        for name, state in states.items():
            if is_new and "version" in state:
                left[name]["seen_version"] = state["version"]
            origins_s[name] = time.monotonic() - state["tick"] / 10
        log([log_line(left[name], state["tick"] / 10) | {"by_hand": True} for name, state in states.items()])

    def finished(answers: Answers) -> Answers:
        requests, lines = {name: left.pop(name) for name in answers}, []
        for name in filter(origins_s.__contains__, requests):
            answer = answers[name]
            # The run's clock may have stood still meanwhile, so the answer's own tick goes first.
            answered_s = answer["tick"] / 10 if "tick" in answer else time.monotonic() - origins_s[name]
            lines.append(log_line(requests[name], answered_s, answer))
            answers[name] = {**answer, "id": requests[name]["id"]}
        log(lines)
        return answers

    def heard(answers: Answers) -> Answers:
        latest.update(answers)
        if settled := {name: answer for name, answer in answers.items() if answer.get("status", "retry") != "retry"}:
            client.patience.renew()
        return finished(settled)

    while True:
        for states in client.statuses([name for name in left if name not in origins_s]):
            send({name: state for name, state in states.items() if "status" not in state})
            yield heard(states)
        yield from map(heard, client.attempts([left[name] for name in left if name in origins_s]))
        if not left or time.monotonic() + PAUSE_S >= deadline_s:
            break
        time.sleep(PAUSE_S)
    yield finished({name: latest[name] for name in left})
