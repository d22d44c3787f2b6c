"""What LLVM does with a function. Only a kernel is optimized and becomes machine code, with all that it calls."""

from collections.abc import Sequence
from functools import cache
from typing import Any

from llvmlite import binding as llvm

from fairvolt.compiled.tile_accesses import with_prefetches, without_masks


def keep_for_linking(library: Any) -> None:
    """Numba would optimize it and make machine code, and do both again in each function above it."""

    def leave_no_code() -> None:
        library._finalized = True
        library._get_module_for_linking()  # which keeps a copy
        for function in _defined(library._final_module):
            function.linkage = "available_externally"

    library._optimize_final_module = leave_no_code


def optimize_kernel(library: Any, entries: Sequence[str], strides: dict[type, str]) -> None:
    """`strides` names, for each batch, the global that holds its bytes from tile to tile."""
    module = library._final_module
    for at, function in enumerate(_defined(module)):
        if function.name not in entries:
            # Or another kernel's copy might be linked in its place. A long name would not fit into a label.
            function.linkage, function.name = "internal", f"inner{at}"
    options = llvm.create_pipeline_tuning_options(speed_level=3)
    options.loop_vectorization, options.slp_vectorization, options.loop_interleaving = True, False, False
    passes = llvm.create_pass_builder(_machine_for_tiles(library.codegen) if strides else library.codegen._tm, options)
    passes.getModulePassManager().run(module, passes)
    if strides:
        library._final_module = llvm.parse_assembly(with_prefetches(without_masks(str(module), strides), strides))


@cache
def _machine_for_tiles(codegen: Any) -> Any:
    """The one that loops are shaped for. The instructions are always those of this processor.

    Without AVX-512's masks LLVM leaves most loops over a tile scalar, though they need none. journal/without-avx-512.md
    """
    triple, _, features = codegen.magic_tuple()
    if "+avx2" not in features or "+avx512bw" in features:
        return codegen._tm
    return llvm.Target.from_triple(triple).create_target_machine("znver4", "+prefer-no-gather,+prefer-no-scatter", 3)


def _defined(module: Any) -> list[Any]:
    return [function for function in module.functions if not function.is_declaration]
