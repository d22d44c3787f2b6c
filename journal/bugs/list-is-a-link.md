# A link named `.fairvolt-files` was written through

**How it showed.** In a record from somebody else, `check` appended to the link's target and `simulate` replaced it.

**Cause.** The list was opened by name in four places, each of which followed links.

**Fix.** All go through `_open_list`, which refuses anything but a plain file; a pipe there would have hung. Reading the rest of `files.py` found two more ways out of a folder:
a link named `earlier-1`, and a result's name that points at a device. Both are now set aside or passed over.

**Test.** `tests/record/test_foreign_folders.py`.
