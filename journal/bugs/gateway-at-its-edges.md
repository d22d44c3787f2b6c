# Eight faults of the gateway, the alerts and the control room

**Found by** a tester, on real processes. `tests/gateway/test_slow_and_partial_polls.py` has the tests, unless a row names another.

| how it showed | cause | fix |
|---|---|---|
| With 2,000 zones and no master for 30 s, the outstation hung, so no pause could be given | To replace a point's event, the library scans its whole buffer. That is quadratic in each poll | A poll's replaced events are dropped together. `test_dnp3.py` |
| With 150 zones and an hour of controls, the first control came late in most zones | Each zone gave all its later controls before the next zone got a thread | While zones wait, a turn ends after one order |
| A 404 on a list of programs that we do not follow blocked every new control | It failed the whole poll | That list keeps its last programs, as a list of controls does. `test_utility_server.py` |
| After a switching, a zone was `ok` and good while a dead host had some of its devices | Silent devices were counted in their zones by the tables | A zone that knows of a moved switch is unseen while devices of such a zone are silent |
| While a poll hung for 23 s, MQTT and DNP3's events stood as good | Old figures expired, but were published only after a poll | It publishes during a slow poll too |
| Through one box, the utility's limit came back 60 s after a person had resumed it | The gateway ignored the figures there, since they are often late | It goes by those that are good: 6 s in one run |
| The page's Pause was refused after `rotate-keys` | It read its key once | It follows the folder's files as the gateway does. `tests/web/test_room_truths.py` |
| A spell of 12 s was logged, but often raised no alert | The gauge was over 10 s only between two scrapes | A long spell stays in `recent_spell_seconds` for 30 s. `tests/endless/test_sight.py` |
