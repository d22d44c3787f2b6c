# The wrong file was read after Compile

**How it showed.** 500 kW of load where OpenDSS reads 2,500.

**Cause.** Names were sought beside the script first, and then in every folder seen so far.

**Fix.** There is one current folder, which Compile, cd and DataPath move as in OpenDSS. A file that is not there but lies beside the script or the
master is still taken, with a note.

**Test.** `test_files_come_from_the_folder_that_the_script_has_moved_to` in `tests/opendss/test_as_written.py`.
