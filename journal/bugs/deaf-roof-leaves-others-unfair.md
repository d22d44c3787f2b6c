# A deaf roof behind a full transformer leaves the others unfair

**Found by** a tester, in pairs against e78a57e6. It is open.

**How it showed.** On 3 of 6 roads where a fifth of the boxes heard nobody, the rest were unfair for 150 s or more. Before [the bars went into the plan](../decisions/bars-in-the-plan.md), one of those was for 31 s, and the deaf ones oscillated on all three.

**Likely cause.** An estimate takes every device behind the element to be like itself. A deaf one gives fewer vars, so the others hold back although there is room.

**Test.** `test_a_deaf_roof_behind_a_full_transformer_leaves_the_others_fair`, an expected failure.

**Tried.** A deaf roof now [frees vars by its own spill](an-outage-took-freed-vars.md), as the others do by their zone's. Of 22 fresh roads with deaf boxes, 3 were then unfair, against 4. The test still fails.
