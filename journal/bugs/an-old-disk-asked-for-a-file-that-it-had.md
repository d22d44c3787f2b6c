# A box on an old disk asked for a settings file that it already had

- **Found by** a tester, on real boxes, while checking the wait for later witnesses.
- **How it showed.** A box got four more neighbors, which were later removed. It was then restored from an image that was older than they were, and given its latest settings file. It stayed `recovering`, and said only "restart it on the latest one".
- **Cause.** To that disk, a file without removed neighbors looks just like a file from before they were added. So it must wait.
- **Fix.** The message also names the way out, which is the manual's way to restore a box: start it on empty data. It then got its derating back in 4 s.
- **Test:** `durable/test_growing_witnesses.py::test_an_image_whose_later_neighbors_were_removed_says_how_to_go_on`.
