"""No import runs upward, not even inside a function."""

import ast
from pathlib import Path

import fairvolt

LAYERS = """
    version errors units signals files memory logs saving user_notes progress compiled array_types array_files
    chance table workers precompile serving
    scenario grid record opendss store control radio keys
    audit commissioning wire host operator gateway agent web simulation cluster launch
    api cli __init__ __main__
""".split()  # noqa: SIM905
KEPT_APART = {"audit": {"store", "control", "table", "host"}, "control": {"scenario", "grid", "record", "opendss"}}
ROOT = Path(fairvolt.__file__).parent


def imported_layers(path):
    for node in ast.walk(ast.parse(path.read_text())):
        names = []
        if isinstance(node, ast.Import):
            names = [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names = [f"{node.module}.{alias.name}" for alias in node.names]
        for name in names:
            package, _, inside = name.partition(".")
            if package == "fairvolt":
                layer = inside.partition(".")[0]
                yield layer if layer in LAYERS else "__init__"


def imports():
    for path in ROOT.rglob("*.py"):
        layer = path.relative_to(ROOT).parts[0].removesuffix(".py")
        for target in imported_layers(path):
            yield path.relative_to(ROOT).as_posix(), layer, target


def test_no_import_runs_upward():
    assert {(path, target) for path, layer, target in imports() if LAYERS.index(target) > LAYERS.index(layer)} == set()


def test_the_audit_and_control_stand_alone():
    assert {(path, target) for path, layer, target in imports() if target in KEPT_APART.get(layer, ())} == set()
