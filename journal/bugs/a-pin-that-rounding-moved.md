# A pinned size that rounding alone moved

`test_the_ieee_8500_stays_fair_after_its_load_rises_by_half_within_seconds` was pinned at 2 unfair ticks. On a processor without AVX-512 it failed with 19, and so did 0.3.0 itself.

The first guess was OpenBLAS's kernels. Three values of `OPENBLAS_CORETYPE` all gave 19. With `NPY_DISABLE_CPU_FEATURES=X86_V3`, 0.3.0 gave 140. Today's code gives the same 19 and 140. So the last bit of NumPy's arithmetic decides the size, and 2 was one draw, not a bound. Which decision of a tap or a controller it tips was not traced.

The pin is now the largest of the three. The test still fails on any other kind of breach, and if this one is mended.
