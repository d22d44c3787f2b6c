from pathlib import Path

JOURNAL = Path(__file__).parents[2] / "journal"


def test_each_entry_is_a_decision_or_a_bug_and_has_a_title():
    entries = set(JOURNAL.rglob("*.md")) - {JOURNAL / "README.md"}
    assert {path.parent.name for path in entries} == {"decisions", "bugs"}
    assert [path.name for path in entries if not path.read_text(encoding="utf-8").startswith("# ")] == []
