# A lost disk passed for a first start

**Found by** outside testing, as `mesh/lost-disk-passes-for-first-start`. From a folder without the boxes' files, `install` told a wiped box that it had no witness. Its cut was lost.

**Cause.** The folder's list of a box's neighbors was empty when the file was missing or damaged, and `install` signed that.

**Fix.** The box's own answer names its planned neighbors, and `install` takes those too. A refusal would also have been safe, but the manual allows such folders.
The other reader of that list, `revoke`, errs to the safe side with an empty one.
A folder may have lost `installed.json` too. So a box that is told its witnesses also keeps those of the copy beside its settings, if that has outlasted its data.

**Test.** The last of `durable/test_taking_new_witnesses.py`, and `office/test_briefing.py::test_a_folder_without_a_boxs_file_names_the_same_witnesses`.
