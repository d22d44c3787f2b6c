"""What a planner's study writes: a page with no script, its tables and charts, and CSV files for a spreadsheet."""

import csv
from collections.abc import Collection, Iterable, Mapping, Sequence
from html import escape
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.record.accounts import as_text
from fairvolt.units import Array

COLORS = ("#8a929d", "#e69f00", "#cc79a7", "#0072b2", "#009e73", "#56b4e9")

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
.chart { display: inline-block; width: 32rem; max-width: 100%; vertical-align: top }
.chart svg { height: auto; font-size: 12px; fill: currentColor }
.chart span { display: inline-block; margin-right: 1em }
"""
_WIDTH, _HEIGHT, _LEFT, _RIGHT, _TOP, _BOTTOM = 500, 220, 62, 486, 10, 196


def study_page(title: str, answer: str, parts: Iterable[str], notes: Iterable[str]) -> str:
    """`parts` are HTML, and the rest is text."""
    top = [
        '<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">',
        """<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">""",
        f"<title>{escape(title)}</title><style>{_STYLE}</style><h1>{escape(title)}</h1>",
        f'<p class="answer">{escape(answer)}</p>',
    ]
    return "\n".join([*top, *parts, *(f"<p>{escape(note)}</p>" for note in notes), "</html>\n"])


def html_table(headings: Sequence[str], rows: Iterable[Sequence[str]], numbers: Collection[int]) -> str:
    def row(tag: str, texts: Sequence[str]) -> str:
        kinds = (' class="number"' * (at in numbers) for at in range(len(texts)))
        return "<tr>" + "".join(f"<{tag}{kind}>{escape(text)}</{tag}>" for kind, text in zip(kinds, texts, strict=True))

    return "\n".join(["<div><table>", row("th", headings), *(row("td", each) for each in rows), "</table></div>"])


def text_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """For a terminal. All columns but the first hold numbers."""
    lines = [headings, *rows]
    first, *widths = (max(map(len, column)) for column in zip(*lines, strict=True))
    return "\n".join("  ".join([name.ljust(first), *map(str.rjust, cells, widths)]) for name, *cells in lines)


def line_chart(title: str, x: Array, lines: Mapping[str, Array], ticks: Mapping[float, str]) -> str:
    """Its axis of values includes 0. Each line has the color of its place."""
    values = np.r_[0, *lines.values()]
    step = _round_step(np.ptp(values) / 4 or 1)
    levels = np.arange(np.floor(values.min() / step), max(np.ceil(values.max() / step), 1) + 1) * step

    def across(at: Any) -> Any:
        return np.interp(at, [x[0], x[-1]], [_LEFT, _RIGHT])

    def up(value: Any) -> Any:
        return np.interp(value, levels[[0, -1]], [_BOTTOM, _TOP])

    parts = [f'<figure class="chart"><strong>{escape(title)}</strong>']
    parts.append(f'<svg viewBox="0 0 {_WIDTH} {_HEIGHT}" role="img" aria-label="{escape(title)}">')
    for level, y in zip(levels, up(levels), strict=True):
        parts.append(f'<path d="M{_LEFT} {y:.1f}H{_RIGHT}" stroke="#8884"/>')
        parts.append(f'<text x="{_LEFT - 6}" y="{y + 4:.1f}" text-anchor="end">{level + 0:,.10g}</text>')
    for at, label in ticks.items():
        parts.append(f'<text x="{across(at):.1f}" y="{_HEIGHT - 6}" text-anchor="middle">{escape(label)}</text>')
    keys = []
    for (name, line), color in zip(lines.items(), COLORS, strict=False):
        points = " ".join(f"{a:.1f},{b:.1f}" for a, b in zip(across(x), up(line), strict=True))
        parts.append(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="2"/>')
        keys.append(f'<span><b style="color:{color}">&#9473;</b> {escape(name)}</span>')
    return "".join([*parts, "</svg><figcaption>", *keys, "</figcaption></figure>"])


def write_csv(path: Path, rows: Sequence[Mapping[str, Any]], columns: Sequence[str] = ()) -> None:
    """Names stay text in a spreadsheet. `columns` are needed where there may be no rows."""
    with path.open("w", encoding="utf-8-sig", newline="") as file:
        writer = csv.DictWriter(file, list(columns or rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows({key: as_text(v) if isinstance(v, str) else v for key, v in row.items()} for row in rows)


def _round_step(least: float) -> float:
    power = 10 ** np.floor(np.log10(least))
    return float(next(power * each for each in (1, 2, 5, 10) if power * each >= least))
