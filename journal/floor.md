# The floor

Models made the review and the trials that this entry cites, on throw-away code.

## The problem

Every release added a level, and none was ever dropped. At 82d4b407 the old rules were 1,531 lines of the ledger and 653 of the audit, with about 155 branches in 92 files.
Eight of the 31 open bugs with tests were in rules that are frozen, and so could never be fixed.

## Options

| Option | Verdict |
|---|---|
| Keep every level | The cost grows with each release |
| Require level 3, and delete all that is older | Tried on real ledgers, with old code disabled after the switch. Old records outlive the switch: without `allowForLevel1` a trader was charged 15 twice, and without the audit's old rules true books were condemned. A mechanical deletion touched 72 files |
| Restart all streams at the floor | Tried. It works, but returns payments at sea |
| Change program at one log entry, as TigerBeetle does | All five nodes would restart together |
| **A floor, with the last release bundled** | Chosen. This program applies no entry below the switch to level 3. That switch proves that every region has activated, so no peer need answer |

The floor only stops the old rules from running. Deleting them is a separate step.

## Who runs a node

| Store | The home's charter | Program |
|---|---|---|
| Has applied the switch to 3 | Any | This |
| Has not, and is not empty | Up to 3 | 0.3 |
| Has not, and is not empty | 4 | Neither, since 0.3 cannot read the charter. The operator empties it |
| Empty, beside a log that only older releases have written | Up to 3 | 0.3 |
| Empty, otherwise | Any | This, which copies a peer's ledger. If that is below the floor, it hands over |

In a trial, an emptied node of a small region replayed the log from level 1. A leader may be 0.3, so the follower must refuse: `DiskConfig.MustCopy` drops entries until a snapshot is in.
A log that such a node already has is hidden, as beyond a gap, so it keeps its promises.

The first rule was "an empty store copies". But a small region's store may never have been flushed, so after a power cut all five are empty, and nobody has a copy to give.
The next was "an empty store beside a log goes to 0.3". That sends a node whose corrupt store was set aside to a program that cannot read its peers' copies.
The file `above-floor` tells the two apart.
An empty store under an old charter went to 0.3 at first. But a home that is put back from its first backup has such a charter, and 0.3 cannot copy a ledger of level 4.
So this program must go on being able to copy from the nodes of every earlier release.

## Lifting a backup

0.3 refuses a charter of level 4, so it cannot restore an old backup into a network that has gone on. With one added file it puts up the fence, and applies amendments as far as the switch to 3.
The trial had it write a new backup. It now works on the restored store in place, which spares two copies of the ledger.

A follower's base may be below the floor while its log reaches level 4, and one run of that log may hold both the switch and the activation. So 0.3 replays one entry at a time, and stops at the switch.

A lifted restore has another origin than 0.3 gives the same backup. Machines that mix the two wait for each other, and `recover` names them.

## What is handed over

The design handed over every `backup` command by the charter's level. But a follower's or a nightly machine's charter may never be updated, so it would have run 0.3 for ever, and failed at the activation of 4.
`backup make`, `follow` and `allow` apply no entry, and are not handed over. A restore is judged by its books, since a home may be older than its backup.

The bundled program has the release's own build name. A hash of the program would differ between processors, and `upgrade activate` wants one name on all five nodes.

## What it cost

- The release doubles in size.
- A level's bugs stay in the bundled program, until a network has left that level.
- If a region of a network at level 4 loses all five stores, and its only backup is from before the switch to 3, its nodes' logs cannot be replayed onto that backup.

## What a tester found

A model took real networks from 0.3 and from 0.2.0 to level 4 while members paid, and restored a backup of level 2 into the second. Every balance was right.
Between the activation of 4 and its switch, `restore --with-log` takes a backup from below the floor, since the charter does not show the activation. 0.3 then stops at that entry at every start, and says to upgrade the node. It must start empty.
A later trial found that it stops only once, and that this program then takes over. `cli.with_log.txtar` pins that.
