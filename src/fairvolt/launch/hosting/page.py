"""A hosting study's files: one HTML page with the plot and the table, the table as CSV, and each row's scenario."""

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
from fairvolt.launch.study_files import html_table, study_page, write_csv
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.checkpoints import discard_checkpoints

PAGE, TABLE, SCENARIOS = FILES = "hosting.html", "hosting.csv", "at-capacity"

_COLORS = {VOLTAGE: "#0072b2", SETTLING: "#009e73", CURTAILMENT: "#e69f00", LOADING: "#cc79a7", None: "#999999"}


def write_hosting(study: Hosting, claim: files.Claim) -> None:
    """The claim is on FILES."""
    with claim.replacing() as draft:
        (draft / PAGE).write_text(_page(study), encoding="utf-8")
        write_csv(draft / TABLE, table_rows(study))
        for answer in leading(study):
            if answer.kw:
                write_scenario(study.scenario_at(answer), draft / SCENARIOS / folder_name(answer.row.name))
    discard_checkpoints(claim.folder)


def _page(study: Hosting) -> str:
    parts = []
    for basis, answers in by_basis(study).items():
        table = html_table(HEADINGS, [cells(study, answer) for answer in answers], NUMBERS)
        parts += [f"<h2>{heading(study, basis)}</h2>", _bars(answers, study.today_kw), table]
    title = f"Hosting capacity of {study.scenario.name}"
    return study_page(title, " ".join(conclusions(study)), parts, terms(study) + notes(study))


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
