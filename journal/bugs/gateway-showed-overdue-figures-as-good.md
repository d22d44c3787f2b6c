# Figures of boxes that were cut off stayed good for half a minute

**Found by** a tester, as a lead.

**How it showed.** Through one box, a gateway showed a zone as `ONLINE` with no other flag for 35 s after the mesh had gone.

**Cause.** A round waits 60 hops for silent boxes, and the entry box meanwhile gave out the last round's figures with nothing but their age.

**Fix.** Once a round has taken twice as long as the last one's answers, and 10 hops more, the entry box names the zones from which a box is missing. Every reader takes those for `unseen`, so the gateway sets `REFERENCE_ERR`, as it does when the round ends. Ending rounds sooner would have lost the far boxes of a slow mesh.

**Test.** `gateway/test_overdue_figures.py`.
