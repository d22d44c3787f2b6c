# The control room gave false reasons, and dead ends

**Found** by outside testing, as faults 1, 4 and 6 to 12 of the pages, and the smaller ones.

| seen | cause | now |
|---|---|---|
| "Orders in force: none" with the grid process frozen, and no word of a revoked key | The client had since been mended, but the page dropped its reasons | The note has the reason |
| Tripped inverters counted as headroom, also in the metrics and the gateway | The sum did not look at the reading's state | It does |
| A tripped or dark device "follows its group's ratio" | The status had only the rule's reason | It has `service` |
| An old answer stayed | Nothing dated it | It shows its age |
| "A new one needs a new id" | The page repeats an unanswered pause, which somebody had since resumed | The server goes on to an id that follows from the old one, so that a further press still repeats it |
| A new token needed a reload | It was read once | It is read at each use, and its absence is told |
| The suggestions covered the search box | They hung at a fixed height | They hang from the box, and close at a tap elsewhere |
| A run that was cut short looked live | Only a lost or silent run was stale | This one is too, and a stale verdict loses its color |

The charts now shade an outage and say when they have no figures. A resumed order keeps its name, a long name wraps, a long reason names no option, and a source in band is not "the most stressed".

**Tests.** `tests/web/test_room_truths.py`, on hosts and on boxes, and `tests/web/test_limits_on_pages.py`.
