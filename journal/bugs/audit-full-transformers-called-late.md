# A zone wholly behind full transformers was called late and unfair

**Found** by outside testing, `verdicts/full-transformers-called-late`. Every roof gave up all the sun that it might, and all the vars that its transformer could carry. The audit counted 2,559 ticks `late`.

**Cause.** The audit took the common ratio only from devices whose kW and vars fit one ratio. With none, it took 0, at which no transformer is full.

**Fix.** Vars go first, so where no device with room on its wires shows a ratio, the kW do. That ratio only decides whose vars are withheld. What is withheld in kW is decided as before, since a spill that only relieves a transformer looks the same, and must not become a needless one.

**Test.** `test_where_all_are_behind_a_full_element_their_spill_shows_the_ratio` in `tests/audit/test_wires.py`.
