# An image from when a box was alone undid a derating for good

**Found** while we tried to make "data of any age" true for a box. It was known that such an image misses a later derating while it hears nobody.

**How it showed.** After five starts on that image with no neighbor in reach, the box heard a witness that held the derating, and overwrote it.

**Cause.** Each start takes the next epoch, and the highest version wins. The lone history soon had higher epochs than the true one.

**Fix.** A box skips 500 epochs when it takes its first witnesses. Their history then outranks any lone one, so the derating is back as soon as the box hears one of them. No quorum changes: it is one more claim, for which all of those witnesses must answer, as they had to before.

**Left open.** Until it hears one, the box runs on the old record, and a change that it takes meanwhile is dropped afterwards. `growing_witnesses.m`, with two neighbors, holds in 473,502 states if every start has a witness, and loses a cut within 307 states if an image may have none.

| option for that | verdict |
|---|---|
| A lone box waits for `install` at every start | That is the model that holds. But the first home of a street would then need the office after each loss of power |
| The office writes each box's witnesses into its own folder | It helps only if that file is copied at the restore, which is no easier than erasing the data. A box that runs from the office's folder would wait for neighbors that it has never heard |

A restore of the data alone is safe at any age, since the list has a copy beside the settings file.

**Test.** `durable/test_growing_witnesses.py`.
