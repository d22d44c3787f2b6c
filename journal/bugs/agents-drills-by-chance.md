# The drills of agents could fail by chance

## A taken port
One box of `agents-blank-witnesses` once ended as it restarted. Its log was lost, so the cause is not proven.

The drills took their ports from those that the kernel hands out, so any other program could be given a dead box's port, and the restart then exits with 2.
Of 300 such ports, 6 were taken by 500 new UDP sockets. The drills now use ports below that range, and hold each for a minute.

## A held write that landed late
With 25 agents on two cores, a write that the drill had held since the freeze landed 0.8 s after the thaw, and was judged a new one. The plant now marks the write that it held.

## A doctored jump that fell on a first command
It was put after the 21st write, whenever that came. Under load no vars were in force then, so another rule caught it. It now follows a sample that shows them in force.

## A thawed twin that did not exit
That is no fault of the drill. In a line, one of its two neighbors was down; the other alone cannot turn it away. It wrote nothing, and exited 2.6 s after that one was back.
The earlier sightings left no log, and are only taken to be the same.

The two real-process tests of `tests/agent/test_commands.py` once failed on 2 cores beside other drills. An agent takes 5 to 7% of a core. The tests passed on 2 cores beside 12 busy loops,
and beside four drills. With over 50 agents there, a write took over 1 s, and the probe rightly refused to engage. The suite runs one test for each core, so they are unchanged.

## A bound that the ramp had not reached
Two tests of `tests/agent/test_odd_settings.py` expected the second write to be at a nameplate's limit. After a late first write the ramp rightly allows less: 1,333 W for 1,500. They now have no ramp, so only that limit can hold the command.

## One port for two listeners
The original case `retire_during_probe` once did not start, and left no log. Its rig draws each port at random from 10,000 and holds none, so it can draw one twice.
That was seen later in the same rig: an agent and an inverter both got 20191, and the agent rightly refused to start. The rig is not part of this repository.
