"""The promises, held against what clients were told. It needs no record, which a grid process may have lost."""

from ..durability import changes_of, judge_order, judge_versions, shown_in
from ..history import by_device
from ..service import judge_known, judge_refusals, judge_retries

ROUNDING_KVA = 0.002
LAG_S = 3  # from a new rating's commit until the output has surely followed


def judge_answers_alone(stage):
    operators, cluster, verdicts = stage.operators, stage.cluster, stage.verdicts
    installed = {new["device"]: new["kva"] for new in operators.installed}
    apart = set(stage.devices.index[stage.devices.get("takes_part", stage.devices.kind) == "no"])
    for name, calls in by_device(operators.calls).items():
        if name not in stage.unordered:
            changes, repeats = changes_of(name, calls, installed.get(name) or stage.devices.kva[name], verdicts)
            sightings = [shown_in(call, call["sent_s"]) for call in calls if "version" in call["answer"]]
            judge_order(name, (1.0, name not in {*installed, *apart}), changes, repeats, sightings, verdicts)
        judge_versions(name, calls, verdicts)
        judge_known(name, calls, verdicts)
        judge_retries(name, calls, [(outage["down_s"], outage["up_s"]) for outage in cluster.outages], verdicts)
        judge_epochs(name, calls, verdicts)
        if "inverters" not in stage.settings:  # slow ones take longer
            judge_outputs(name, calls, name in apart, verdicts)
        verdicts.sums["acknowledged"] += len({call["request"]["id"] for call in calls if "new_scale" in call["answer"]})
    judge_refusals(cluster, operators.calls, verdicts)
    verdicts.sums.update(calls=len(operators.calls), outages=len(cluster.outages), installed=len(installed))


def judge_epochs(name, calls, verdicts):
    highest = {"answered_s": 0, "answer": {"epoch": 0}}
    for call in (call for call in calls if "version" in call["answer"] and "epoch" in call["answer"]):
        fell = call["answer"]["epoch"] < highest["answer"]["epoch"] and highest["answered_s"] < call["sent_s"]
        verdicts.expect("epochs", "never lower than before", not fell, f"{name}: {highest['answer']}, {call['answer']}")
        highest = call if call["answer"]["epoch"] > highest["answer"]["epoch"] else highest


def judge_outputs(name, calls, takes_no_part, verdicts):
    """A roof that takes no part produces although it is not enrolled."""
    first_shown_s = {}
    for call in (call for call in calls if call["answer"].get("p_kw") is not None):
        answer = call["answer"]
        if call["sent_s"] - first_shown_s.setdefault(answer["version"], call["answered_s"]) > LAG_S:
            most_kva = answer["kva"] * (answer["state"] == "enrolled" or takes_no_part) + ROUNDING_KVA
            inside = abs(complex(answer["p_kw"], answer["q_kvar"])) <= most_kva
            verdicts.expect("safety", "status shows an output inside the rating", inside, f"{name}: {answer}")
