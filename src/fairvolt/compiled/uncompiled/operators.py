"""Python's `~`, `/` and comparisons are not Numba's, and no class can change them for flags and constants.

So the operators of each compiled function are rewritten. The result is kept beside the module's own bytecode.
"""

import ast
import marshal
from contextlib import suppress
from functools import cache
from importlib.util import cache_from_source, source_hash
from pathlib import Path
from types import CodeType
from typing import Any

import numpy as np

from fairvolt.compiled.uncompiled import numbers
from fairvolt.saving import write_whole

_CALLED_FOR = {
    ast.Invert: numbers.invert,
    ast.Div: numbers.divide,
    ast.FloorDiv: numbers.floor_divide,
    ast.Mod: numbers.remainder,
    ast.Pow: numbers.power,
}
OPERATORS: dict[str, Any] = {f"<{operator.__name__}>": function for operator, function in _CALLED_FOR.items()}
OPERATORS["<whole>"] = np.int64
_TAKE_CONSTANTS = "minimum", "maximum", "fmin", "fmax", "clip", "where", "range"


def rewritten(code: CodeType) -> CodeType:
    """It needs `OPERATORS` among its globals."""
    return rewritten_in(Path(code.co_filename))[code.co_firstlineno]


@cache
def rewritten_in(path: Path) -> dict[int, CodeType]:
    """Each compiled function of a file, by its first line."""
    source, kept = path.read_bytes(), Path(cache_from_source(path, optimization="uncompiled"))
    seal = source_hash(source + _own_source())
    with suppress(OSError, EOFError, ValueError):
        if (content := kept.read_bytes())[: len(seal)] == source_hash(seal + content[len(seal) :]):
            return marshal.loads(content[len(seal) :])
    found = (each for each in ast.walk(ast.parse(source)) if isinstance(each, ast.FunctionDef) and _is_compiled(each))
    codes = {code.co_firstlineno: code for code in (_rewrite(each, path) for each in list(found))}
    with suppress(OSError):  # the next start rewrites them again
        kept.parent.mkdir(exist_ok=True)
        write_whole(kept, source_hash(seal + (content := marshal.dumps(codes))) + content)
    return codes


def _is_compiled(function: ast.FunctionDef) -> bool:
    return any(ast.unparse(each).endswith(("kernel", "compiled", "inlined")) for each in function.decorator_list)


@cache
def _own_source() -> bytes:
    return Path(__file__).read_bytes()


def _rewrite(function: ast.FunctionDef, path: Path) -> CodeType:
    module = ast.fix_missing_locations(ast.Module([_Rewriter().visit(function)], []))
    return next(each for each in compile(module, path, "exec").co_consts if isinstance(each, CodeType))


class _Rewriter(ast.NodeTransformer):
    def visit_Compare(self, node: ast.Compare) -> Any:
        """NumPy's flags do not add up."""
        return ast.copy_location(ast.IfExp(self.generic_visit(node), ast.Constant(True), ast.Constant(False)), node)  # type: ignore[arg-type]

    def visit_Call(self, node: ast.Call) -> Any:
        """As an argument, a whole constant has 64 bits."""
        self.generic_visit(node)
        if getattr(node.func, "id", None) not in _TAKE_CONSTANTS:
            node.args = [
                ast.Call(ast.Name("<whole>", ast.Load()), [each], [])
                if isinstance(each, ast.Constant) and type(each.value) is int and each.value < 2**63
                else each
                for each in node.args
            ]
        return node

    def visit_UnaryOp(self, node: ast.UnaryOp) -> Any:
        self.generic_visit(node)
        return _call(node, node.operand)

    def visit_BinOp(self, node: ast.BinOp) -> Any:
        self.generic_visit(node)
        return _call(node, node.left, node.right)


def _call(node: ast.UnaryOp | ast.BinOp, *operands: ast.expr) -> Any:
    if type(node.op) not in _CALLED_FOR:
        return node
    return ast.copy_location(ast.Call(ast.Name(f"<{type(node.op).__name__}>", ast.Load()), [*operands], []), node)
