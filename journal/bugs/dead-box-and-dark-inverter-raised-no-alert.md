# Two failures raised no alert

**Found** by a tester, as leads.

**How it showed.** A box that was dead when its entry box restarted was no longer counted. An inverter that died during an outage stayed `dark`, for which there was no alert.

**Cause.** An entry box knows only the boxes that have answered it since its start. The alert for unmeasured devices leaves dark ones out.

**Fix.** `fairvolt alerts` adds a rule that compares the entry boxes' count with the folder's. Storing the count at the entry box was rejected, since it could never forget a box that was taken away. A second rule warns of devices that stay dark for 30 minutes.

**Test.** `tests/office/test_added_boxes.py` and `tests/endless/test_sight.py`.
