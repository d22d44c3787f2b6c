# Odd Modbus answers were given the wrong cause

| the inverter | was called | now |
|---|---|---|
| answers with another transaction id or unit id, or half a frame | "no answer" | The flaw is named. pymodbus drops such an answer unseen, so the connection keeps its bytes. It is still not believed, since it could be the answer to an earlier request. |
| has no end mark, and ignores a read behind its map | "no answer" | It is driven. The map counts as whole if its start answers before, between and after two more unanswered reads of its end, which an outage would not do. |
| gives model 1 a wrong length | "some inverters sleep at night" | The message lists the models that were found, and names a wrong length or unit id. To try the lengths nearby was rejected: an agent must not write to a map that it has guessed. |

**Cost.** Each scan of a map that ends in silence waits for five timeouts.

**Test.** `tests/agent/test_check.py`.
