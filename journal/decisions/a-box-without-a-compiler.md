# A box without a compiler

This feature [was taken out](features-taken-out.md) before it was released.

**Problem.** An agent installed 766 MB, compiled for 145 s and took 152 MB. Gateways have 256 MB to 1 GB, and often a 32-bit ARM, for which Numba does not exist.

| option | memory | a controller's tick | verdict |
|---|---|---|---|
| Ship Numba's stored machine code | 157 MB, since Numba must load it | 0.3 ms | Removes only the 145 s, and cannot run on 32-bit ARM |
| Retarget the kernels' LLVM code, and call it by `ctypes` | | | Not built: Numba's layouts and wrappers assume 64 bits |
| A second controller in plain Python | | | Logic twice |
| **The same kernels, run as Python** | 72 MB | 4.2 ms | Taken |

The ticks are from `tests/rigs/runs/boxes_by_hand.py` on a busy machine. A whole agent went from 2.9 to 8.5% of a core.

## The same arithmetic

Calling `py_func` is not enough. `~True` is -2, NumPy's flags do not add, a `uint8` wraps at 255 where Numba widens it, and a division of two counts raises.
So a kernel runs as a copy with other globals, on views that widen what they read and wrap what they write, and five operators and all comparisons are rewritten. No kernel's source changed.

`tests/rigs/runs/both_ways.py` runs a call both ways from the same memory, and compares every field. It found three mistakes of mine:

- `range` gave an iterator, and kernels go through one range several times.
- An integer class that NumPy defers to must compare itself with NumPy's numbers, or `==` is silently false.
- A whole constant is 64 bits as an argument, which makes the callee work in double precision. That moved one claim by one level in 66 campaign cases.

What is left is the last bit of a few reals, where two branches have different precisions or two chosen constants meet.

Making reads of `float32` fields, choices and ranges direct took a tick from 5.2 to 4.2 ms. The rest is flat: 9,000 calls a tick.

## The archive

Debian 13 is the first with NumPy 2 for `armhf`, which has no wheels. A `.deb` would tie a gateway to that release, so the archive has its own loader and libraries.
Bytecode and the rewritten kernels are made as it is built. QEMU 7.2 lacks `IP_MULTICAST_IF`, so the emulated box ran without broadcast.
