"""Scripts that settled one design question each. Run one as `python -m benchmarks.trials.NAME`."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1]))  # for the helpers that all benchmarks share
