"""Leaderless voltage control for home batteries and solar inverters.

The Python API is in `fairvolt.api`, and is loaded on first use: hosts and `--help` must not pay for pandas.
"""

from typing import TYPE_CHECKING

from fairvolt.version import VERSION

__version__ = VERSION
__all__ = ["CutShort", "InputError", "Run", "Scenario", "compare", "hosting", "load", "simulate"]

if TYPE_CHECKING:
    from fairvolt.api import CutShort, InputError, Run, Scenario, compare, hosting, load, simulate
else:

    def __getattr__(name: str) -> object:
        if name not in __all__:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        from fairvolt import api

        return getattr(api, name)

    def __dir__() -> list[str]:
        return sorted({*globals(), *__all__})
