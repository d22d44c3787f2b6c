# A new inverter where there is no load

**How it showed.** On an imported feeder, `enroll` installed an inverter during a run at a bus with no load. That bus could stay out of band to the end, and voltage was "kept".

**Cause.** The scenario's reader makes every inverter's bus a customer, but a device that joins later never passes through it.

**Fix.** The audit adds the bus from the tick at which the device is first enrolled (`audit/customers.py`). `tests/opendss/test_new_customers.py` shows it.

**Not taken.** Marking the bus when the device is added to the scenario: the audit would then blame the time before the installation.

**Later.** The least effort had its own list of customers, made at the start, and left that bus out. It now makes the list again (`test_the_least_effort_counts_its_need`).

The report drew that bus as one with no customer. It now takes it for one (`test_new_customers_report.py`).
