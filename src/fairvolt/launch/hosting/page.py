"""A hosting study's files: one HTML page with the plot and the table, and the table as CSV."""

import csv
from html import escape
from pathlib import Path

from fairvolt.launch.hosting.run import Answer, Hosting
from fairvolt.launch.hosting.table import HEADINGS, NUMBERS, by_basis, cells, notes, table_rows, terms
from fairvolt.launch.hosting.trial import CURTAILMENT, LOADING, VOLTAGE
from fairvolt.record.accounts import as_text

PAGE, TABLE = "hosting.html", "hosting.csv"

_COLORS = {VOLTAGE: "#0072b2", CURTAILMENT: "#e69f00", LOADING: "#cc79a7", None: "#999999"}
_LABEL_PX, _BARS_PX, _VALUE_PX, _ROW_PX = 230, 520, 200, 28
_STYLE = """
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif }
body { max-width: 66rem; margin: 2rem auto; padding: 0 1rem }
svg { width: 100%; max-width: 950px; fill: currentColor; font-size: 14px }
div { overflow-x: auto }
table { border-collapse: collapse; font-size: 14px }
th, td { padding: .25rem .6rem; border-bottom: 1px solid #8884; text-align: left; vertical-align: top }
.number { text-align: right; white-space: nowrap; font-variant-numeric: tabular-nums }
"""


def write_hosting(study: Hosting, folder: Path) -> None:
    (folder / PAGE).write_text(_page(study), encoding="utf-8")
    rows = [{key: as_text(v) if isinstance(v, str) else v for key, v in row.items()} for row in table_rows(study)]
    with (folder / TABLE).open("w", encoding="utf-8-sig", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def _page(study: Hosting) -> str:
    title = f"Hosting capacity of {escape(study.scenario.name)}"
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">',
        """<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">""",
        f"<title>{title}</title><style>{_STYLE}</style><h1>{title}</h1><p>{escape(terms(study))}</p>",
    ]
    most_kw = max(map(_kw, study.answers)) or 1
    for basis, answers in by_basis(study).items():
        parts += [f"<h2>{basis.capitalize()}</h2>", _bars(answers, most_kw), "<div><table>", _row("th", list(HEADINGS))]
        parts += [*(_row("td", cells(study, answer)) for answer in answers), "</table></div>"]
    return "\n".join([*parts, *(f"<p>{escape(note)}</p>" for note in notes(study)), "</html>\n"])


def _kw(answer: Answer) -> float:
    return answer.capacity.trial.added_kw if answer.capacity.trial else 0.0


def _bars(answers: list[Answer], most_kw: float) -> str:
    size = f"{_LABEL_PX + _BARS_PX + _VALUE_PX} {_ROW_PX * len(answers) + 10}"
    parts = [f'<svg viewBox="0 0 {size}" role="img" aria-label="Hosting capacity in kW, and the limit that binds">']
    for place, answer in enumerate(answers):
        top, width, binds = place * _ROW_PX, _BARS_PX * _kw(answer) / most_kw, answer.capacity.binds
        label = escape(answer.rule + f", {answer.regulators} regulators" * bool(answer.regulators))
        value = f"{_kw(answer):,.0f} kW " + (f"({binds.kind})" if binds else "or more")
        color = _COLORS[binds.kind if binds else None]
        parts += [
            f'<text x="{_LABEL_PX - 10}" y="{top + 19}" text-anchor="end">{label}</text>',
            f'<rect x="{_LABEL_PX}" y="{top + 4}" width="{max(width, 1):.1f}" height="20" fill="{color}"/>',
            f'<text x="{_LABEL_PX + width + 8:.1f}" y="{top + 19}">{value}</text>',
        ]
    return "".join([*parts, "</svg>"])


def _row(tag: str, texts: list[str]) -> str:
    kinds = (' class="number"' * (at in NUMBERS) for at in range(len(texts)))
    return "<tr>" + "".join(f"<{tag}{kind}>{escape(text)}</{tag}>" for kind, text in zip(kinds, texts, strict=True))
