# A repeated `engage` disengaged a box

**How it showed.** An acknowledged id was repeated while the inverter booted under a stand-in serial number. The repeat was refused, yet the box ended up watching, with its cut out of force.

**Cause.** Any `engage` told the driver to give up the engaged unit, before the record was asked whether it knew that id.

**Fix.** Only a request that a current record would take as a change does that. A repeat is answered from the record, with the present mode and a reason.

**Test.** `test_a_repeated_engage_does_not_make_it_give_up_its_own_unit`, in `tests/durable/test_engagement.py`.
