# Tests that a busy machine excused, so that CI checked nothing

**Found** by the outside check of 0a5b6a60 (part 8 of its inventory).

**How it showed.** Three tests skipped when real time was lost, and eleven files took exit 2. CI runs 28 tests at once, so its witness of a busy machine always agreed. The tests of alerts skipped for want of `promtool`.

**Fix.** These 16 tests are marked `real_time`. `make test` runs them after the rest, one for each eight cores, and lets none skip or be late. The witness is gone, and plain `pytest` lets them be late. CI installs Prometheus.

**Rejected.** A lock that gives such a test the machine: every other worker would idle meanwhile, 16 times over.

**Test.** The marked tests, whose other limits are as they were.
