# A box that was left out for a while came back unchecked

**How it showed.** A review of the operator's tools suggested it. A box was taken out of the table, and later added with another rating. `prepare` accepted that, though its cut is a share of the old rating. An installer's edits were gone too.

**Cause.** Its settings file was all that `prepare` knew of it, and went when it was left out.

**Fix.** The file is kept in `left-out/` until the box returns.

**Test.** `test_a_box_that_was_left_out_for_a_while_is_still_known`.
