# Unproven promises were listed as broken

**Seen.** In `compare.csv`, `promises_broken` named every promise of a run in parts, while the printed table and `summary.json` said "unproven".

**Cause.** One column held both states.

**Fix.** `promises_unproven` is a column of its own.

**Test.** `test_a_comparison_in_parts_is_labelled`.
