# The base of the 0.1% limit on silence

The outside check of 0a5b6a60 (W8) noted that the audit counts silence only while fairness is due, but divides by all device-ticks at work. A short run so shows 1.6% where its due ticks had 6%.

Both ways to one base were tried on `brief` seeds 700001 to 700040:

| share | runs over 0.1% |
|---|---|
| silent while due, of all at work (kept) | 0 |
| silent at any time, of all at work | 14, up to 15% |
| silent while due, of those at work while due (estimated by `fairness_due_share`) | 0 |

The second counts silence that excuses nothing. The third changes no verdict here, and would call a run broken that keeps the promise as written, whose base is "the device-ticks with `u` not 0".
So the first stays. `excused.silent_share_at_any_time` and `fairness_due_share` give the others, and the gap stays a known issue.

## Later: the third

The gap was that a short run hid its silence behind 30 s in which none could count. The limit now has one base, the ticks at work while fairness is due. It is never laxer than the promise's words.
A rolling record keeps the two counts under new names, so that the silence of earlier periods is not divided by the work of later ones.
