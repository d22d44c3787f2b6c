"""A user's program, run in a process of its own."""

from contextlib import suppress

import fairvolt

if __name__ == "__main__":
    assert fairvolt.simulate("plain", "by-api").kept
    with suppress(fairvolt.InputError):
        fairvolt.simulate("nowhere")
        raise SystemExit("bad input was taken")
