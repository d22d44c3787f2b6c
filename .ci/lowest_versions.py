"""Prints pip constraints that hold each dependency of users to the lowest version that pyproject.toml allows."""

import tomllib
from pathlib import Path

project = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text(encoding="utf-8"))["project"]
extras = [needs for name, needs in project["optional-dependencies"].items() if name not in ("test", "dev")]
for requirement in sum(extras, project["dependencies"]):
    if not requirement.startswith("fairvolt["):
        name, lowest = requirement.split(",")[0].split(">=")
        print(f"{name}=={lowest}")
