from contextlib import closing

from fairvolt.cluster.grid_process.backing import Backing
from fairvolt.wire.datagram import Datagram, Kind
from fairvolt.wire.ledger import Ledger


def test_a_word_from_each_host_costs_a_grid_process_no_more_than_their_number(tmp_path, monkeypatch):
    hosts, answered, looks, begins_with = range(1000), [], [], Ledger.begins_with
    monkeypatch.setattr(Ledger, "begins_with", lambda *given: looks.append(1) or begins_with(*given))
    with closing(Ledger(tmp_path / "joins.jsonl", lambda: None)) as ledger:
        backing, word = Backing(ledger, hosts, lambda host, *_: answered.append(host)), ledger.held(None).tobytes()
        for tends_after_each in False, True:  # first all at once, as at a start, and then one by one
            for host in hosts:
                backing.hear(Datagram(Kind.LEDGER_HELD, host, 0, 0, 0, 1, 0, word))
                if tends_after_each or host == hosts[-1]:
                    backing.tend()
    assert backing.settled and sorted(answered) == sorted([*hosts, *hosts])
    assert len(looks) < 10 * len(hosts)
