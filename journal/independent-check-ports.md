# A restarted box of a drill could find its port taken

One box of `agents-blank-witnesses` once ended as it restarted. Its log was lost, so the cause is not proven.

The drills took their ports from those that the kernel hands out, so any other program could be given a dead box's port, and the restart then exits with 2.
Of 300 such ports, 6 were taken by 500 new UDP sockets. The drills now use ports below that range, and hold each for a minute.
