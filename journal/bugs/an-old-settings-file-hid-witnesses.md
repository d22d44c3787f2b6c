# An old settings file hid a box's later witnesses

**Found by** the known issues.

**How it showed.** A box was restored from an image that had its settings file too, from before it gained neighbors. It asked only the earlier ones, which had missed a derating, and ran at its full rating.

**Cause.** Its record named the later witnesses. But those that the file lacks were taken for neighbors that the operator had removed.

**Fix.** A removed neighbor is named by the record on the box's own disk. One that only the fetched record names shows that the disk is old, and perhaps the file. If the unlisted witnesses are a majority, the box waits and asks for the latest file. Otherwise it needs an answer from every listed one, since a majority then includes one of those. That only adds waits, and no quorum counts anybody new.

**What it costs.** A box that is restored from an image in the very start that drops most of its witnesses waits too, if one of those came after the image. Erasing its data ends that.

**Left.** An empty disk knows no neighbors, so waiting there would stop a box whose neighbors have gone for good. A box that had all its planned neighbors at its first start names no witnesses in its record.

**Test.** `durable/test_growing_witnesses.py::test_an_image_whose_settings_lack_later_neighbors_waits_for_whoever_may_have_a_change`. Both of its cases lost the derating before. In one run on seven real agents, the box named the four witnesses that its file lacked, and had its derating once it restarted on the latest file.
