# Spills that only just ended

Writing the standby curve changes one tick at a start. That made three tests fail, which had passed by chance.

| symptom | cause | fix |
|---|---|---|
| With twice the true swing, 23% of the sun was still spilled 30 s after a relief | Only a spill that seemed wholly needless was withdrawn. The rest went by shares of an underrated slack. | After a shock it is cut back to what seems needed. That alone left 8%, so a second cut counts the slack twice. |
| A silent, slow roof let go of a tenth of its sun 20 s into steady weather | The slack that it keeps shrank with its spill, so a little noise ran away. | Once settled, that slack no longer shrinks. |
| Such roofs kept a spill after a small relief | They kept 0.01 pu of slack, meant for their own overshoot. | More slack than that, once settled, is weather. |
