# One view of a zone

**The problem.** Five places each decided which replies had been heard, and whether enough had. Eleven cases came from their disagreeing.

**The choice.** `operator/zone_view.py` reads a round once. Each machine is heard, heard from its store only, refusing, unverifiable or silent. All that can be verified is listed, but only the first two count toward a whole view.
The test tries all five states on one to five machines, as hosts and as boxes, against every set of disks that could hold an acknowledged order after one is lost.

| option | why not |
|---|---|
| Call a view of stores alone whole | It has every order, but no clock to say which timed ones have run out. `may_hide_orders` is that weaker test, and a resume uses it. |
| Fetch the earlier operator's keys from the machines | It would mend the person's folder unasked, but is a new exchange of keys. The answer names the missing file. |
| Verify signatures while giving, too | A person's folder could then not end a pause from before a replaced key. Machines check what they are given anyway. |
| Leave zones with no devices out of `--all-zones` unless a host has some now | A device that is switched there during the pause would be free. |
| Keep a slow host's call open, and count it in a later round | An acknowledgment needs each round to begin after the last has ended. |
| Always wait 5 s | One frozen host would then cost a pause 20 s. |
| Have boxes tell their neighbors in each answer | Equal answers cross the mesh once, and these would all differ. The folder's files are used, and the wording is true without them. |
| Give 0.3.0 a plain twin of each order under another key | Every list would show both. |

**A wrong guess.** `rosters` in `cluster.json` was taken to show a pilot of 0.4.0, but 0.3.0 wrote it too. The case caught that. It is `probe_reaches`.

**The costs.** There are more exits with 3. A zone with no devices is sure only while every cell answers. In a pilot that 0.3.0 prepared, an order by `operator-key` has no author while a box is silent.
