# Hosting capacity with the advised settings fell (traced, and open)

**Found by** a rerun of the study: from 3,703 to 3,198 kW on the IEEE 8500, and from 1,796 to 1,326 on J1.

**What was found.** The advised settings are the same under 0a5b6a60 and 013e30c1.

| | the search under 0a5b6a60 | one size and case, under 0a5b6a60 and 013e30c1 |
|---|---|---|
| IEEE 8500 | 3,367 kW; the 3,703 were of ecc3d3c | 3,370 kW: a peak of 1.114 and 1.119 pu, where 1.1 is allowed |
| J1 | 1,796 kW | 1,390 kW, third case: 589 customer-seconds, 1.075 pu and harm under both |

On the 8500 the zone's vars close a capacitor after 100 s, and that jump binds. The old rule passes at 3,367 kW with 1.095 pu and fails at 3,370, so its answer was luck.

On J1 a capacitor opens, the taps climb, and the zone absorbs against them until it closes again. Both rules ring alike. Under 013e30c1 one size leaves a customer at 1.0504 pu for over 10 s, and the search ends at the first limit met. That run was not traced.

So nothing shows that control is worse, nor that the judge is stricter: sizes in these ranges pass or fail by small margins, and the lower answers are the safer ones. The fall from ecc3d3c to 0a5b6a60 was not traced. Nothing was changed.
