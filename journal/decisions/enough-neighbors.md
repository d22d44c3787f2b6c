# Enough neighbors, and generations of boxes

**Problem.** A box with one neighbor can lose its replacement's changes with that neighbor's disk, and must sometimes wait for a visit. And a replaced box that booted was the later start, so it ended its replacement.

**Neighbors.** Links from the map stay inside a zone, so a pilot across three phases had pairs and lone boxes. `prepare` now links each box that has under two to its nearest, of any zone, until it has four.
Other boxes gain only those links, so a running pilot changes little. It refuses where the range, or a listed link to a device without a box, leaves one short.

To refuse every pair and every listed line lost: a pilot begins with one or two boxes, and scripts that prepare those must keep working. The table or `links.csv` has then said so, and gets a warning.

**Generations.** Boxes use the hosts' numbers on the wire, so a neighbor that has heard the replacement turns the old box away. That alone does not help if the only such neighbor loses its disk:
the old box then takes epochs as high as the replacement's, and its record wins when the replacement returns. So generation N also begins at epoch 10,000 N. No quorum changes, nor who is in it.
A version has 32 bits, hence at most 200 generations.

**Left.** While the replacement is down and no neighbor remembers it, the old box runs on its old record, and what it acknowledges then is lost when the replacement returns.
Nothing that is up holds a trace of the replacement, as `tests/durable/test_replaced_boxes.py` shows.
