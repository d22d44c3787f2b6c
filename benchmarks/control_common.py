"""What the control benchmarks share: the tests' zones, a command line and Markdown tables."""

import argparse
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from rigs.runs import zone_runs as zones

__all__ = ["broken", "command_line", "print_table", "zones"]


def command_line(doc: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, help="processes (default: one for each core)")
    return parser


def broken(summaries: list[dict]) -> str:
    """The promises that these runs broke, each with its number of runs."""
    names = [name for summary in summaries for name, promise in summary["promises"].items() if not promise["kept"]]
    return ", ".join(f"{name} {names.count(name)}" for name in sorted(set(names))) or "none"


def print_table(rows: list[dict]) -> None:
    print(f"| {' | '.join(map(str, rows[0]))} |\n|{'---|' * len(rows[0])}")
    for row in rows:
        print(f"| {' | '.join(map(str, row.values()))} |")
    print(flush=True)
