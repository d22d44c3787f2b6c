# Journal

Each entry is as it was written, so its names and figures are those of its commit. Its first line is its title.

- [decisions](decisions/) has each design decision and study, with the options that lost and their numbers.
- [bugs](bugs/) has each bug, with its cause and what mended it.

To list the titles, run `grep -m1 '^# ' journal/*/*.md`.
