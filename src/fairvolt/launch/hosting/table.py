"""A hosting study as rows, and as text for the terminal."""

from typing import Any

from fairvolt.launch.alternatives import is_cheap, listed
from fairvolt.launch.hosting.limits import LONGEST_SPELL_S, TIME_OUT_WINDOW_S
from fairvolt.launch.hosting.run import BY_VOLTAGE, OVER_ITS_OWN, WITH_LOADING, Answer, Hosting
from fairvolt.launch.hosting.search import RESOLUTION
from fairvolt.simulation.options import ADVISED

HEADINGS = ("rule", "regulators", "kW", "up to", "curtailed", "worst loss", "peak pu", "loading", "what binds next")
NUMBERS = range(2, 8)  # the columns that are set to the right


def table_rows(study: Hosting) -> list[dict[str, Any]]:
    return [_row(study, answer) for answer in study.answers]


def _row(study: Hosting, answer: Answer) -> dict[str, Any]:
    """Each figure is that of the worst case."""
    cases, binds, checked = answer.figures, answer.capacity.binds, answer.confirmation
    peaks = [case.loads.peak for case in cases if case.loads and len(case.loads.peak)]
    confirmed = checked if checked and not checked.why_not else None

    def most(name: str) -> float | None:
        return round(max(getattr(case, name) for case in cases), 5) if cases else None

    return {
        "rule": answer.row.rule,
        "regulators": answer.row.regulators,
        "basis": answer.basis,
        "hosting_kw": round(answer.kw, 1),
        "up_to_kw": round(answer.up_to_kw, 1),
        "today_kw": round(study.today_kw, 1),
        "fixed_kw": round(study.fixed_kw, 1),
        "from_kw": round(answer.capacity.from_kw, 1) if cases else None,
        "binds": binds.kind if binds else None,
        "where": binds.where if binds else None,
        **{name: most(name) for name in ("curtailed_share", "most_lost_share", "time_out_s", "settled_s")},
        "v_min_pu": round(min(case.lowest_pu for case in cases), 5) if cases else None,
        "v_max_pu": most("highest_pu"),
        "tap_operations": most("tap_operations"),
        "highest_loading": round(max(float(peak.max()) for peak in peaks), 3) if peaks else None,
        "overloaded": max(int((peak > 1).sum()) for peak in peaks) if peaks else None,
        "opendss_error_pu": round(confirmed.error_pu, 6) if confirmed else None,
        "opendss_loading_error": round(confirmed.loading_error, 6) if confirmed and peaks else None,
    }


def cells(study: Hosting, answer: Answer) -> list[str]:
    """Under HEADINGS."""
    row = _row(study, answer)
    binds = f"{row['binds']}: {row['where']}" if row["binds"] else "nothing, at the largest size tried"
    if not answer.figures:
        binds = f"with no solar added, {binds}"
    elif row["from_kw"]:
        binds += f" (the sizes tried under {row['from_kw']:,.0f} kW fail too)"
    forms = {"hosting_kw": ",.0f", "up_to_kw": ",.0f", "curtailed_share": ".1%", "most_lost_share": ".1%"}
    forms |= {"v_max_pu": ".3f", "highest_loading": ".0%"}
    figures = ("-" if row[key] is None else format(row[key], form) for key, form in forms.items())
    return [answer.row.rule, answer.row.regulators or "-", *figures, binds]


def by_basis(study: Hosting) -> dict[str, list[Answer]]:
    bases = dict.fromkeys(answer.basis for answer in study.answers)
    return {basis: [answer for answer in study.answers if answer.basis == basis] for basis in bases}


def leading(study: Hosting) -> list[Answer]:
    return next(iter(by_basis(study).values()))


def heading(study: Hosting, basis: str) -> str:
    if basis == WITH_LOADING:
        over = len(study.already_over)
        but = f", except for {over:,} that {'is' if over == 1 else 'are'} overloaded with no solar added" * bool(over)
        return f"Within every limit, the ratings of lines and transformers included{but}"
    return "By voltage alone" + ", whatever that overloads" * (WITH_LOADING in by_basis(study))


def conclusions(study: Hosting) -> list[str]:
    """The answer in words: today's solar, the most that any row takes, and how the cheap fixes compare."""
    today = f"{study.today_kw:,.0f} kW of solar on the {study.growing.sum():,} inverters that grow"
    beside = f", and {study.fixed_kw:,.0f} kW that stays as it is and counts in no answer" * bool(study.fixed_kw)
    told = [f"Today the scenario has {today}{beside}."]
    answers = sorted(leading(study), key=lambda answer: (-answer.kw, -answer.up_to_kw))
    if not (best := answers[0]).kw:
        return [*told, "In no row does the feeder take any solar on those inverters in every case."]
    equals = [answer.row.name for answer in answers if answer.kw == best.kw]
    if best.capacity.binds is None:
        at_least = f"The feeder takes at least {best.kw:,.0f} kW on those inverters under {listed(equals)}"
        return [*told, f"{at_least}: no limit is met at the largest size tried."]
    told.append(f"The most that the feeder takes on those inverters is {_range(best)}, under {listed(equals)}.")
    cheap = [answer for answer in answers if is_cheap(answer.row.rule, answer.row.regulators)]
    if len(cheap) in (0, len(answers)):
        return told
    if equals := [answer.row.name for answer in cheap if answer.kw * (1 + RESOLUTION) >= best.kw]:
        return [
            *told,
            f"A cheap fix wins: with no radio, it is within {RESOLUTION:.0%} of that under {listed(equals)}.",
        ]
    if not cheap[0].kw:
        return [*told, "With a cheap fix, which needs no radio, it takes none."]
    return [*told, f"The best cheap fix, which needs no radio, takes {_range(cheap[0])}: the row {cheap[0].row.name}."]


def _range(answer: Answer) -> str:
    return f"{answer.kw:,.0f}" + f" to {answer.up_to_kw:,.0f}" * (answer.up_to_kw > answer.kw) + " kW"


def terms(study: Hosting) -> list[str]:
    (low_pu, high_pu), limits = study.scenario.band_pu, study.limits
    cases = (
        f"kW holds in all of {study.cases} cases, which differ in placement, resting taps and batteries' charge; "
        '"up to" holds in one. The other figures are the worst case\'s at kW.'
    )
    kept = [
        f"no customer is outside {low_pu:g} to {high_pu:g} pu for over {LONGEST_SPELL_S:g} s at a time",
        f"customers are out for at most {limits.time_out_s:g} s in {TIME_OUT_WINDOW_S // 60} min",
        f"none passes {limits.highest_pu((low_pu, high_pu)):g} pu",
        f"at most {100 * limits.curtailed:g}% of all PV is lost, and {100 * limits.most_customer_loss:g}% of anyone's",
    ]
    if WITH_LOADING in by_basis(study):
        kept.append(f"no line or transformer passes {100 * limits.loading:g}% of its rating{_exception(study)}")
    return [
        cases if study.cases > 1 else "This is one placement, with one set of resting taps.",
        f"Each size runs until the feeder has settled. The limits: {'; '.join(kept)}.",
    ]


def _exception(study: Hosting) -> str:
    if not study.already_over:
        return ""
    worst = sorted(study.already_over.items(), key=lambda each: -each[1])
    named = [f"{name} at {loading:.0%}" for name, loading in worst]
    return (
        f", except that one which does so with no solar added may carry {OVER_ITS_OWN:g} times that ({listed(named)})"
    )


def notes(study: Hosting) -> list[str]:
    found = []
    if list(by_basis(study)) == [BY_VOLTAGE]:
        again = "; import the feeder again" if study.scenario.circuit is not None else ""
        found.append(f"Loading is not judged, since the scenario has no ratings{again}.")
    if any(answer.row.regulators == ADVISED for answer in study.answers):
        found.append(
            "advised: the source, regulators and capacitors have the settings that `fairvolt validate` prints."
        )
    checks = [(answer, answer.confirmation) for answer in study.answers if answer.confirmation]
    for answer, check in checks:
        if check.why_not:
            found.append(f"Not confirmed in OpenDSS: {check.why_not}")
        elif check.disagrees:
            found.append(
                f"OpenDSS disagrees on {answer.row.name} {answer.basis}: by "
                f"{check.error_pu:.4f} pu, and by {check.loading_error:.1%} of the loading."
            )
    if checks and not any(check.why_not or check.disagrees for _, check in checks):
        error_pu = max(check.error_pu for _, check in checks)
        found.append(f"OpenDSS agrees with each answer's worst instants to within {error_pu:.4f} pu.")
    return list(dict.fromkeys(found))


def table_text(study: Hosting) -> str:
    tables = {basis: [cells(study, answer) for answer in answers] for basis, answers in by_basis(study).items()}
    every_row = [HEADINGS, *(row for rows in tables.values() for row in rows)]
    widths = [max(map(len, column)) for column in zip(*every_row, strict=True)]
    lines = conclusions(study)
    for basis, rows in tables.items():
        lines += ["", f"{heading(study, basis)}:"]
        for row in [HEADINGS, *rows]:
            padded = (f"{text:{'>' if at in NUMBERS else '<'}{widths[at]}}" for at, text in enumerate(row))
            lines.append("  ".join(padded).rstrip())
    lines += ["", *terms(study), *notes(study)]
    # Names come from the user's files, and must not steer the terminal.
    return "\n".join("".join(letter if letter.isprintable() else "?" for letter in line) for line in lines)
