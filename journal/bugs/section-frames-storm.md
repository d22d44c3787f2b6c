# A storm of section frames

**How it showed.** With members, the IEEE 34 sent 143% of the naive rate in the second after a step.

**Cause.** Each section may send a burst of three frames. Radios near the regulators carry up to seven sections over 16 to 48 links, and after a step all have news.

**Fix.** Between two frames of news a radio waits 0.05 s for each of its links and sections, and at most 1.5 s. The first news still goes at once, and zones over 17 hops wide do not wait. The worst second is 89% to 91% on three seeds.

**Test.** `test_members_send_less_than_the_naive_rate_in_their_worst_second`.

**What failed.** Half that wait, and at most 0.7 s, left 110%. Waiting in wide sections too took the IEEE 8500's noon spell with real meters from 3.6 to 6.1 s.
Sparing only sections over 17 hops wide was a regression: on the IEEE 8500 with unequal legs and 750 devices, taps answered old news, and a cloud's customers were pushed to 0.91 and 1.07 pu (`test_pace.py`).
Letting only that feeder's switches wait still did harm in one of ten runs, and letting no switch wait took the IEEE 34 to 101%. So a switch counts as wide as its feeder's widest zone.
A limit of 8 hops tipped generated feeder 407015 into harm, by 0.0001 pu: its pass is narrow.
The limit of 17 showed a fault of the fallback in 490055: see [a silent device that follows its neighbors](fallback-follows-neighbors.md).

**Still open.** A small feeder with many regulators has over 20 links and 4 sections a radio, so even one frame of each passes the naive rate. Only delaying a first report would mend that, and voltage comes first.

**Tried since.** Each radio sent one section's frame at a time, with a tick between for every four links. The worst second went from 142% to 95% in 470121, and from 143% to 90% in 480019.
But the taps of 407015 then heard too late, and it did harm: 0.937 pu in place of 0.944. In 407031 it left 217%. There a radio has 22 links, and the rule's frames alone reach 156%.
