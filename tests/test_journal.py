import re
from pathlib import Path

JOURNAL = Path(__file__).parents[1] / "journal"


def test_the_index_lists_each_entry_once():
    listed = re.findall(r"\]\((\S+\.md)\)$", (JOURNAL / "README.md").read_text(encoding="utf-8"), re.MULTILINE)
    assert sorted([*listed, "README.md"]) == sorted(path.name for path in JOURNAL.glob("*.md"))
