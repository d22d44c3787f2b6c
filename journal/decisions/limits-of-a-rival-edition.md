# A host of a rival edition commanded by the wrong limits

A tester's lead. **Cause.** A greeting named only its edition's number. A host on an edition from another copy of the folder, or from before a restore, passed for an ancestor, so it got measurements whatever limits that edition had changed.

**Fix.** A greeting also carries 4 bytes of the edition's id. No device is measured across editions of different histories, or across one that was passed over. Earlier releases ignore the bytes, and are judged by number.

Test: `tests/cluster/test_changeover.py::test_no_device_is_measured_across_editions_of_different_histories`.
