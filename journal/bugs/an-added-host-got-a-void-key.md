# An added host got a void key, and the handover moved onto it

**Found by** a tester, at 633d5eda. A copy of the folder rotated the keys. The main folder then added two hosts to three, and after the handover nobody commanded.

**Cause.** `prepare` issued credentials by its folder's list, and `handover` judged them by it. A new host has no peer before the move, so nothing refused it until then.

**Fix.** `prepare` first catches up, as a key task does. A rotation can still come after it, so `handover` judges all machines by their merged lists before any moves.

`prepare --agents` had the same mistake. It refuses a new box while the folder's tokens are newer than its list. It does not ask the boxes, since it must work out of their reach, where each silent one costs 3 s.

**Cost.** Adding a host that is off takes some seconds longer. A handover asks each machine once more.

**Left open.** A folder that was not even handed the new tokens still gives a new box a void key. That box cannot join, and `keys` names it.

**Tests.** `tests/keys/test_added_machines.py`.
