# A battery saw one phase of its home

**Found by** the outside check of 0a5b6a60, `studies/battery-sees-one-phase`.

**How it showed.** A single-phase battery covered 1 kW of a three-phase home of 3 kW, and discharged while a roof on another phase exported. Beside a delta load it gave nothing.

**Cause.** A home was only the rows that its devices are wired to.

**Fix.** `import` now stores which rows one Load spans. A bus with at most one load is one home, and a device that is wired otherwise than any load joins those on its phases.
Taking every OpenDSS bus for one home would need no new array, but street models put three neighbors on one bus. An earlier import lacks the array, so it must be made again for this.

**Tests.** `opendss/test_switched_studies.py`: `test_a_home_is_all_the_phases_of_its_service_and_not_its_neighbors`.
