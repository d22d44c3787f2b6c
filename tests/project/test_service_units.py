"""systemd starts a unit after a reboot only if it can be enabled."""

import re
from configparser import ConfigParser
from pathlib import Path


def test_each_unit_in_the_manual_can_be_enabled():
    manual = "".join(page.read_text(encoding="utf-8") for page in (Path(__file__).parents[2] / "docs").glob("*.md"))
    units = [block for block in re.findall(r"```ini\n(.*?)```", manual, re.S) if "[Service]" in block]
    assert units
    for text in units:
        unit = ConfigParser(interpolation=None)
        unit.read_string(text)
        assert unit["Install"]["WantedBy"] == "multi-user.target"
