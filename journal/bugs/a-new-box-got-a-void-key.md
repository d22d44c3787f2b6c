# A new box got a void key, and a repeated `token` told nobody

**Found by** outside testing (K81 and K82 in the inventory).

**Cause.** `prepare --agents` signed a new box's key from the folder's own list, which lacked another folder's rotation. And a repeated `token operator` found its reissue in the folder, and took that for having spread it.

**Fix.** With a new box, `prepare` first asks the boxes as `fairvolt keys` does. A `token` for a revoked name always spreads the list.

**Tests.** `test_no_new_box_gets_a_void_key` and `test_a_copy_gets_a_new_token_whose_command_was_killed_and_repeated`, which were expected failures.
