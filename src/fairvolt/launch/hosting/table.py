"""A hosting study as rows, and as text for the terminal."""

from typing import Any

from fairvolt.launch.hosting.run import WITH_LOADING, Answer, Hosting
from fairvolt.launch.hosting.search import RESOLUTION
from fairvolt.launch.hosting.trial import LONGEST_SPELL_S

HEADINGS = ("rule", "regulators", "kW", "of load", "curtailed", "highest", "OpenDSS", "what binds next")
NUMBERS = range(2, 7)  # the columns that are set to the right


def table_rows(study: Hosting) -> list[dict[str, Any]]:
    return [_row(answer) for answer in study.answers]


def _row(answer: Answer) -> dict[str, Any]:
    trial, binds, checked = answer.capacity.trial, answer.capacity.binds, answer.confirmation
    loads = trial.loads if trial and trial.loads and len(trial.loads.peak) else None
    confirmed = checked if checked and not checked.why_not else None
    return {
        "rule": answer.rule,
        "regulators": answer.regulators,
        "basis": answer.basis,
        "hosting_kw": round(trial.added_kw, 1) if trial else 0.0,
        "from_kw": round(answer.capacity.from_kw, 1) if trial else None,
        "binds": binds.kind if binds else None,
        "where": binds.where if binds else None,
        "curtailed_share": round(trial.curtailed_share, 5) if trial else None,
        "v_min_pu": round(trial.lowest_pu, 5) if trial else None,
        "v_max_pu": round(trial.highest_pu, 5) if trial else None,
        "tap_operations": trial.tap_operations if trial else None,
        "highest_loading": round(float(loads.peak.max()), 3) if loads else None,
        "overloaded": int((loads.peak > 1).sum()) if loads else None,
        "opendss_error_pu": round(confirmed.error_pu, 6) if confirmed else None,
        "opendss_loading_error": round(confirmed.loading_error, 6) if confirmed and loads else None,
    }


def cells(study: Hosting, answer: Answer) -> list[str]:
    """Under HEADINGS."""
    row, trial = _row(answer), answer.capacity.trial
    binds = f"{row['binds']}: {row['where']}" if row["binds"] else "nothing, at the largest size tried"
    if trial is None:
        return [answer.rule, answer.regulators or "-", "0", "0%", "-", "-", "-", f"with no solar added, {binds}"]
    if row["from_kw"]:
        binds += f" (the sizes tried under {row['from_kw']:,.0f} kW fail too)"
    return [
        answer.rule,
        answer.regulators or "-",
        f"{trial.added_kw:,.0f}",
        f"{trial.added_kw / study.load_kw:.0%}",
        f"{trial.curtailed_share:.1%}",
        f"{trial.highest_pu:.3f} pu",
        "-" if row["opendss_error_pu"] is None else f"±{row['opendss_error_pu']:.4f}",
        binds,
    ]


def by_basis(study: Hosting) -> dict[str, list[Answer]]:
    bases = dict.fromkeys(answer.basis for answer in study.answers)
    return {basis: [answer for answer in study.answers if answer.basis == basis] for basis in bases}


def terms(study: Hosting) -> str:
    scenario, limits = study.scenario, study.limits
    beside = f", beside {study.fixed_kw:,.0f} kW that stays" if study.fixed_kw else ""
    text = f"The most solar on {study.growing:,} inverters{beside}, to within {RESOLUTION:.0%}. "
    text += f"No customer stays outside {scenario.band_pu[0]:g} to {scenario.band_pu[1]:g} pu for over "
    text += f"{LONGEST_SPELL_S:g} s, and at most {100 * limits.curtailed:g}% of the sun is curtailed."
    if WITH_LOADING in by_basis(study):
        text += f" With loading, no line or transformer passes {100 * limits.loading:g}% of its rating."
    return text


def notes(study: Hosting) -> list[str]:
    found = []
    if WITH_LOADING not in by_basis(study):
        again = "; import the feeder again" if study.scenario.circuit is not None else ""
        found.append(f"Loading is not judged, since the scenario has no ratings{again}.")
    for answer in study.answers:
        if answer.confirmation and answer.confirmation.why_not:
            found.append(f"Not confirmed in OpenDSS: {answer.confirmation.why_not}")
        elif answer.confirmation and answer.confirmation.disagrees:
            found.append(
                f"OpenDSS disagrees on {answer.rule} {answer.regulators} {answer.basis}: by "
                f"{answer.confirmation.error_pu:.4f} pu, and by {answer.confirmation.loading_error:.1%} of the loading."
            )
    return list(dict.fromkeys(found))


def table_text(study: Hosting) -> str:
    tables = {basis: [cells(study, answer) for answer in answers] for basis, answers in by_basis(study).items()}
    every_row = [HEADINGS, *(row for rows in tables.values() for row in rows)]
    widths = [max(map(len, column)) for column in zip(*every_row, strict=True)]
    lines = [terms(study)]
    for basis, rows in tables.items():
        lines += ["", f"{basis.capitalize()}:"]
        for row in [HEADINGS, *rows]:
            padded = (f"{text:{'>' if at in NUMBERS else '<'}{widths[at]}}" for at, text in enumerate(row))
            lines.append("  ".join(padded).rstrip())
    lines += ["", *notes(study)] * bool(notes(study))
    # Names come from the user's files, and must not steer the terminal.
    return "\n".join("".join(letter if letter.isprintable() else "?" for letter in line) for line in lines)
