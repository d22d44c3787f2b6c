# A thousand hosts

## They did not start

The first `run` with 1,000 host processes on one machine had not reached its third tick after ten minutes. Each host tells each of its grid
processes once a second how much of the ledger it holds. For each such word the grid process went through the words of all hosts, which was 86% of
its time. A host that gets no answer repeats itself five times as often, so it never recovered. The tests have a few dozen hosts at most.

It now counts once for all the words that have come, and only if one is new. The quorum is the same. `tests/cluster/test_many_hosts.py` bounds the work.

## The question for separate machines

With that, 1,000 hosts run on 30 cores, which they fill to two thirds. But their first 20 s fall behind, so the audit calls every promise about
time unproven. They also share one launcher's key, where real hosts each prove a credential.

Do 1,000 hosts that are started one by one keep real time, and with it every promise, through real cuts and a real loss of power?
Ten machines with 100 hosts each are the fewest of which one is a tenth, as in the drill `cloud-and-step`. An eleventh has the grid processes.
