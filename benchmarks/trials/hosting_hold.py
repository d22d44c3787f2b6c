"""Whether hosting's answers last: each is simulated again, for at least half an hour.

python -m benchmarks.trials.hosting_hold SCENARIO [--rules A,B] [--jobs N]
"""

import argparse

import fairvolt
from fairvolt.launch.hosting.fleet import as_case
from fairvolt.launch.hosting.limits import Limit
from fairvolt.launch.hosting.run import BY_VOLTAGE, USUAL_RULES, Answer, hosting
from fairvolt.launch.hosting.settling import with_weather_held
from fairvolt.launch.hosting.trial import try_fleet
from fairvolt.workers import in_parallel

HOLD_S = 1800


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--rules", default=",".join(USUAL_RULES))
    parser.add_argument("--jobs", type=int)
    args = parser.parse_args()
    study = hosting(fairvolt.load(args.scenario), args.rules.split(","), jobs=args.jobs, cases=1)

    def held(answer: Answer) -> str:
        fleet = with_weather_held(as_case(answer.row.scenario, None, answer.kw, 0), HOLD_S)
        outcome = try_fleet(fleet, answer.row.rule, study.limits, None)
        told = f"FAILS: {outcome.where}" if isinstance(outcome, Limit) else "lasts"
        return f"{answer.row.name}: {answer.kw:,.0f} kW, settled at {answer.figures[0].settled_s:g} s, {told}"

    answers = [answer for answer in study.answers if answer.kw and answer.basis == BY_VOLTAGE]
    for line in in_parallel(held, answers, args.jobs):
        print(line, flush=True)


if __name__ == "__main__":
    main()
