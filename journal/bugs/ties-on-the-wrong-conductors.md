# Ties on the wrong conductors

Found by mistyping `--tie`, and by switching a feeder with split-phase services.

- OpenDSS fills `300.2` up to `300.2.2.3`. So `--tie Sw7=300.2` fed two phases from one, and a run showed a customer at 0.0002 pu. `--tie` now needs as many different phases as the line had.
- A feeder's own files may mean such a jumper. Its ohms were read at the first pole on each node, so they were infinite, and spoiled the controllers' settings. They now count every pole.
- In the tree, one leg of a service hangs on the other, so a tie on one leg seemed to feed both. `validate` showed the other at 0 pu, and a run ended with "not a finite number". A switch on one leg now cannot move, and `import` says so.
