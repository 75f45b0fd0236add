# The unreleased work

## The problem

After the release of 5bbbacc2, much work was done and none of it released: three times its CI failed, each time on another test that fails now and then.
It held bug fixes, a move and renaming of code, five features, and a dozen entries' worth of speed work. The next release was to have fixes alone.

## What to build on

| Option | For | Against |
|---|---|---|
| Start from 5bbbacc2, and carry the fixes over | Nothing unwanted can stay by oversight | Some thirty fixes and the move of code were one diff, with no commits to pick from. Each fix would have been found in over 1,500 files, and written again under the old names |
| **Start from the unreleased work, and take out** | The fixes keep their tests. Features are mostly whole files, and the journal says what speed work was kept | What no entry mentions may stay unnoticed |
| Release all of it | No work | The features had open bugs of their own, and it changed what level 2 stores |

Only the second was tried. Commit 3ab0f487 is that work, whole, for whoever wants a part of it back.

Renaming hid the changes of behaviour in an ordinary diff. So in `consensus`, `node`, `replica`, `httpd`, `limit`, `server` and `store`, each declaration was compared with that of 5bbbacc2, with its names blanked out.
That showed what the ten entries on speed do not list: rarer swaps of digests, a weight on members' waits, and a new kind of row and of log entry.

## Features

All five were left out (the archive [has since come back](archive.md#its-return)), with the bugs that only they had.

| Feature | What went with it |
|---|---|
| [The archive](archive.md) | `in_reach`, and the treasury's salt for payrolls. Webhooks again [wait for a lost volume](bugs/webhooks-wait-for-a-lost-volume.md), since the way round that could drop one |
| [Reports](reports.md) | The rows and the log entry that said where a region's time went back. Nodes of 5bbbacc2 know neither, and would have differed from ours |
| [Member rolls](roll.md) | Their rules in the ledger |
| [Languages](languages.md) | |
| [The deep audit's checkpoints](archive.md#the-deep-audit) | The store's cuts of history |

## Speed work

A change stayed only if a promise broke without it, and it has a test.

| Kept | The broken promise |
|---|---|
| [A last resort](backlog.md#a-last-resort) for hedges, and a wallet that gives up no copy | With two nodes down, 13,373 went unanswered |
| [A scan that passes over nodes that are catching up](return.md), and its last attempt | 945 went unanswered at their return |
| The order in which a full node evicts connections | It evicted the operator, and members who were waiting |
| [Slow hedges beside nodes of level 1](bugs/new-pages-swamped-nodes-of-level-1.md) | 30,796 went unanswered in an upgrade |
| [Ten seconds of log for a killed node](bugs/a-node-killed-for-a-moment-needed-a-whole-copy.md) | It needed a whole copy, and had no room |
| [The scrub's reading by folios](bugs/the-scrub-missed-large-folios.md) | It missed rot |

| Left out | From |
|---|---|
| Pauses in imports, timed collections, the pacer's constants, the brake, and paced backups | [A member's wait](member-wait.md), [the tail](tail.md), [the worst window](worst-window.md) |
| Feeds without goroutines, lighter connections, and quicker polling | [The tail](tail.md) |
| Sparing the leader, fewer slices in flight, a seal a minute, and borrowed memos | [The import's load](import-load.md) |
| Views that pause for the disk | [Old regions](old-regions.md) |
| Smaller memtables, shared cursors, slabs, and fetching ahead | [Small savings](small-savings.md), [the peaks](batch-limit.md), [the worst window](worst-window.md) |
| Quicker catching up, the roll call, an early port, and 200 ms of dials in order | [The return](return.md), [saturation](saturation.md) |
| A slower rise of the failure detector's timeout, an early handover, and a tap's quicker hedges | [Failing at the full rate](failing-at-full-rate.md) |

Three of those had already caused a bug: the brake held up Apply, nodes out of step sealed nothing, and [a load left relayed cargo behind](bugs/a-load-from-a-follower-left-relayed-cargo-behind.md).

Some savings were not taken out: the backup feed's fewer copies, the ledger's buffer for rows and its reads of one field, and the courier's savings while idle.

## Formats

The store's rows, volumes and snapshots are again those of 5bbbacc2, and so are the kinds of log entry and the messages of consensus. The two hints about garbage are again sent as zeros.
The follower's feed and the nodes' inventories have lost the fields that this work added.

## What it cost

The best figure of that work, 86 ms in the worst ten seconds, is given up. The manual again has the figures of 733e4b54, about 200 ms.

**What remains has not been run at full size.** The runs with two nodes down that left nobody unanswered also had the pauses and the quicker catching up.
On the small rig the wallet's changes alone were enough, in one run.
