# Level 5

**The problem.** The fixes after 0.4.0 change rules and rows, and nodes of 0.4.0 must make the same ledger beside the new ones until a region activates.
0.4.0 ran two levels, and bundled the release before for anything older.

| Option | Outcome |
|---|---|
| Raise the floor to level 4, and bundle 0.4 beside 0.3 | It would delete level 3's rules, but a network of 0.2.0 would need three upgrades and three programs. A release of fixes is no time to move that much code |
| **Run levels 3 to 5** | Chosen. A network of 0.3.0 passes over level 4 in one activation and one switch, which the code already allowed |

`CheckActivation` knew only the word of the level just before. It now names any older one.

## What holds the gates

[`released`](../internal/lab/released/logs.go) has the logs that 0.4.0's own tests and simulation made. Of 5,660 logs, 359 do all that any of them does, and take 2.9 MB.
Today's code must give 0.4.0's answer and digest after each entry. So an ungated change fails at once, with the entry's kind.

The generator lost its part for books from below the floor, which only 0.3 can make. Its story of a stopped network had to change: from level 4 a region that is half corrected sends no money, so the corrections are now finished before the drive is loaded.

The upgrade's scripts and drills start from the real programs of both 0.3.0 and 0.4.0.

## What the fixes cost the main job

Nothing that three runs can show. `drill flood --phones --lines 0` ran in turn with 0.4.0, on a 32-core AMD EPYC that had nothing else to do. The new code was cbee36db, in which credits wait for the follower.
Every run kept every promise, and left nobody unanswered. The new drill's phones send hellos of Chromium's size.

| Commit | Seed | Wait, ms | Drain, s | Memory, MiB | Withheld, core-s |
|---|---|---|---|---|---|
| fb153be6 | 136731788422 | 111 | 119 | 1,286 | 14 |
| cbee36db | 63469851666 | 99 | 77 | 1,310 | 2 |
| fb153be6 | 321086674273 | 109 | 90 | 1,296 | 4 |
| cbee36db | 904364790833 | 112 | 94 | 1,268 | 12 |
| fb153be6 | 317370388648 | 110 | 88 | 1,270 | 3 |
| cbee36db | 816006515573 | 112 | 98 | 1,294 | 8 |
