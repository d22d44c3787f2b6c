# Kvar gain has no capacity

**Seen.** With a gain of 0.99, idle batteries were "short of capacity".

**Cause.** Any gain but 1 made a device fit every ratio.

**Fix.** Its kW always counts. Its vars are judged as they flow, and a gain under 1 holds them as a rating does. First try: accept anything between the vars given and those asked. At a gain of 0.5 that calls 0.4 and 0.8 fair, and the promise speaks of actual output.

**Test.** `test_a_battery_s_kw_counts_whatever_becomes_of_its_vars`, and the label "a gain near 1".
