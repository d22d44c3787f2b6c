# Sweeps came too seldom and took too much

**Found by** outside testing, as leads.

**How it showed.** A zone that got only limits never dropped its old orders. An order that had lasted over a week left `--history` as it ended. A full zone refused a limit that would have replaced another.

**Cause.** Only other orders brought a sweep. A sweep kept what stood at its signing, and the count of orders ignored what the new one replaces.

**Fix.** A limit brings a sweep too. A sweep keeps whatever was in force in the past week. Replaced limits are not counted.

**Test.** `orders/test_order_times.py`.
