# One way to tell a zone a fact

Switch states and operators' orders must reach every controller of a zone, outlive restarts, and cost no air once all agree.

## Where the digest goes
Frames were already 99 bytes, and a user's rule may fill them. A header field would have broken those rules. No device has an id from 0xFFFF0000, so a broadcast's address
has 16 bits to spare. With no facts the frame is as before: the fingerprints of 16 seeds did not change. The price is that a frame to one neighbor has no digest.

## Who holds a fact
Neighbors need different facts, so one digest of all would always differ at a border. Each fact lists its zones, and a frame has the digest of its own zone.
Leaving the list out and taking it from each controller's map would save 2 bytes a zone, but a relay has no map of the zone that it relays.

## Loss must not raise traffic
Trickle suppresses by counting echoes, so loss makes it send more. Here the tellers are drawn by lot instead. Letters for one fact among 100 radios, in the worst 5 s:

| | no loss | 20% | 50% | 80% |
|---|---|---|---|---|
| first design, surveyed for each loss | 142 | 109 | 269 | 184 |
| with a wait of 0.8 s before a question, and half the askers | 142 | 109 | 269 | 189 |

We blamed the questions, wrongly. The survey marks every radio of a lossy mesh as thin, and thin radios pushed three times. They now push twice. With one survey and rising loss the count never passes
that of no loss, which a test holds. A mesh that is surveyed as lossy still sends more, by design.

Resetting a radio's doubt at each piece of news, and resting 2.5 s after it, left an empty box short of 31 facts after 15 s. Now only an agreeing frame resets the doubt, and the rest is 0.8 s.

Among 300 radios that all hear each other, a fact takes under 30 letters, and 150 wiped boxes catch up with under 60, also at 50% loss.
