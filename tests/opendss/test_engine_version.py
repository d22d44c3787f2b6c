import tomllib
from pathlib import Path

from packaging.requirements import Requirement


def test_the_extra_keeps_out_the_engine_that_refuses_idle_generators():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text(encoding="utf-8"))["project"]
    (engine,) = map(Requirement, project["optional-dependencies"]["opendss"])
    assert list(engine.specifier.filter(["0.9.4", "0.10.0", "1.0"])) == ["0.9.4"]
