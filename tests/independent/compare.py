"""Where our verdicts and figures differ from those of `fairvolt check`."""

from math import isclose

from .verdicts import SIX_PROMISES


def differences(verdicts, summary):
    for promise in SIX_PROMISES if not verdicts.sums["grid_restarts"] else []:  # these leave all unproven
        theirs, ours = summary["promises"].get(promise, {"state": "missing", "detail": ""}), verdicts.state(promise)
        if {theirs["state"], ours.lower()} - {"kept", "not exercised", "not promised", "seldom due"} and theirs[
            "state"
        ] != ours.lower():
            yield f"on {promise}: `fairvolt check` says {theirs['state']}, {theirs['detail']}"
    figures = {
        "recovery_s": (verdicts.most["recovery_s"], 0.5),
        "out_of_band_bus_s": (verdicts.sums["out_of_band_bus_s"], 1 + 0.05 * verdicts.sums["out_of_band_bus_s"]),
        "v_max_pu": (verdicts.most["v_max_pu"], 5e-4),
        "v_min_pu": (1 - verdicts.most["v_under_1_pu"], 5e-4),
    }
    for name, (ours, tolerance) in figures.items():
        if summary.get(name) is not None and not isclose(summary[name], ours, abs_tol=tolerance):
            yield f"on {name}: `fairvolt check` says {summary[name]:.6g}, against {ours:.6g}"
