"""A hosting study's files: one HTML page with the plot and the table, the table as CSV, and each row's scenario."""

import csv
from html import escape

from fairvolt import files
from fairvolt.launch.alternatives import folder_name
from fairvolt.launch.hosting.limits import CURTAILMENT, LOADING, SETTLING, VOLTAGE
from fairvolt.launch.hosting.run import Answer, Hosting
from fairvolt.launch.hosting.table import (
    HEADINGS,
    NUMBERS,
    by_basis,
    cells,
    conclusions,
    heading,
    leading,
    notes,
    table_rows,
    terms,
)
from fairvolt.record.accounts import as_text
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.checkpoints import discard_checkpoints

PAGE, TABLE, SCENARIOS = FILES = "hosting.html", "hosting.csv", "at-capacity"

_COLORS = {VOLTAGE: "#0072b2", SETTLING: "#009e73", CURTAILMENT: "#e69f00", LOADING: "#cc79a7", None: "#999999"}
_STYLE = """
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif }
body { max-width: 66rem; margin: 2rem auto; padding: 0 1rem; overflow-wrap: break-word }
figure { max-width: 700px; margin: 0 0 1rem; font-size: 14px }
svg { display: block; width: 100%; height: 22px }
div { overflow-x: auto }
table { border-collapse: collapse; font-size: 13px }
th, td { padding: .25rem .4rem; border-bottom: 1px solid #8884; text-align: left; vertical-align: top }
td:last-child { overflow-wrap: anywhere }
.answer { font-size: 17px; font-weight: 600 }
.number { text-align: right; font-variant-numeric: tabular-nums }
"""


def write_hosting(study: Hosting, claim: files.Claim) -> None:
    """The claim is on FILES."""
    rows = [{key: as_text(v) if isinstance(v, str) else v for key, v in row.items()} for row in table_rows(study)]
    with claim.replacing() as draft:
        (draft / PAGE).write_text(_page(study), encoding="utf-8")
        with (draft / TABLE).open("w", encoding="utf-8-sig", newline="") as file:
            writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)
        for answer in leading(study):
            if answer.kw:
                write_scenario(study.scenario_at(answer), draft / SCENARIOS / folder_name(answer.row.name))
    discard_checkpoints(claim.folder)


def _page(study: Hosting) -> str:
    title = f"Hosting capacity of {escape(study.scenario.name)}"
    parts = [
        '<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">',
        """<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">""",
        f"<title>{title}</title><style>{_STYLE}</style><h1>{title}</h1>",
        f'<p class="answer">{escape(" ".join(conclusions(study)))}</p>',
    ]
    for basis, answers in by_basis(study).items():
        parts += [f"<h2>{heading(study, basis)}</h2>", _bars(answers, study.today_kw), "<div><table>"]
        parts += [_row("th", list(HEADINGS)), *(_row("td", cells(study, answer)) for answer in answers)]
        parts.append("</table></div>")
    return "\n".join([*parts, *(f"<p>{escape(note)}</p>" for note in terms(study) + notes(study)), "</html>\n"])


def _bars(answers: list[Answer], today_kw: float) -> str:
    """Solid as far as every case holds, and pale as far as any does."""
    percent_per_kw = 99 / max(today_kw, *(answer.up_to_kw for answer in answers))
    today = f"{percent_per_kw * today_kw:.1f}%"
    parts = ['<figure aria-label="Hosting capacity in kW, and the limit that binds">']
    for answer in answers:
        row, binds = answer.row, answer.capacity.binds
        label = escape(row.rule + f", {row.regulators} regulators" * bool(row.regulators))
        value = f"{answer.kw:,.0f}" + f" to {answer.up_to_kw:,.0f}" * (answer.up_to_kw > answer.kw)
        bar = f'<rect y="3" height="16" fill="{_COLORS[binds.kind if binds else None]}"'
        parts += [
            f"<strong>{label}</strong>: {value} kW {f'({binds.kind})' if binds else 'or more'}<svg>",
            f'{bar} width="{percent_per_kw * answer.up_to_kw:.1f}%" opacity=".35"/>',
            f'{bar} width="{max(percent_per_kw * answer.kw, 0.2):.1f}%"/>',
            f'<line x1="{today}" x2="{today}" y2="100%" stroke="currentColor" stroke-dasharray="4 2"/></svg>',
        ]
    return "".join([*parts, f"<figcaption>The dashed line is today: {today_kw:,.0f} kW</figcaption></figure>"])


def _row(tag: str, texts: list[str]) -> str:
    kinds = (' class="number"' * (at in NUMBERS) for at in range(len(texts)))
    return "<tr>" + "".join(f"<{tag}{kind}>{escape(text)}</{tag}>" for kind, text in zip(kinds, texts, strict=True))
