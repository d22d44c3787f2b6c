from pathlib import Path

from rigs.processes.real_cluster import fairvolt


def test_the_command_gives_the_version_that_heads_the_changelog():
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    latest = changelog.partition("\n## ")[2].split()[0]
    assert fairvolt("--version").stdout == f"fairvolt {latest}\n"
