# Whose disk it is

## The problem

The rules for [old disks](disk-recovery.md) took it for granted that a disk was this node's, of this history. A review showed five ways
in which an honest operator breaks that. A spare left from a rehearsal had the longer log, won an election, and replaced four sound
ledgers. Two restores of one backup had the same indexes and terms over different entries. Another network's log was replayed as
this one's. A mark left behind, when a spare stood in or the node was run from a shell, vouched for an old disk. And the lost
log's marks could condemn all five restored nodes.

## Why the checks missed it

The simulation gave each node only its own past disks, and always with its present mark. Its restore made new machines, so no
mark or disk outlived its region, and every log had the same owner's name, "node". The check between restored nodes lived in the
transport's handshake, which the simulation does not run. We had modelled a disk going back in time, and never a person with a
cupboard of them.

## Naming a history

A lineage must differ between a rehearsal and the real restore, which have the same backup, homes and keys, and may be an hour apart.

| Option | Verdict |
|---|---|
| Derive it from the backup, as the fence's origin was | The two restores share it. That was the defect |
| One command draws it, and the operator types it on the other four | The rehearsal's is in the shell's history and in the operator's notes. An expiry would need clocks, and would not part two restores of one day |
| The first leader draws it | Until then the founders must talk to anyone with the same backup, including a spare whose log has the same terms |
| **Each founder draws a share, and the lineage is the hash of them all** | Chosen |

Only the last was built. A node accepts only a lineage that its own fresh share went into, so there is nothing to type and nothing to
reuse, and the commands kept their spelling. It needs no agreement protocol, because the set of founders is fixed beforehand. That is also its
price: all five must start once, unless all are told which one is absent, where four used to be enough.

Until it has met the others a founder's lineage is its own share, so it needs no special state to be foreign to everyone. The
check is the first thing that `Core.Receive` does, so the simulation runs it. The transport's introductions and the fence's origin are gone.

The disk alone cannot say which lineage is right: four disks from a rehearsal would agree with each other. So the home pins it, and
only a command on that node changes the pin. A new node has no pin, and is given one by `init join`. (It once took the lineage of
three peers, until [three spares](review-operator.md#closed-afterwards) were tried.) The trustees' word moves no
node, since the operator who restores a region is at each node anyway.

## Marks

When a spare has stood in and the first machine returns, its disk and its mark agree, and nothing on it can know better. Only the
others can. They already logged a welcome for each boot that could not prove itself, and such a boot promises nothing alone until three
others hold that entry. So every later leader has it. The welcome now names its node and its run, the latest of each is kept in the
bookmark, and a node that calls itself clean says which welcome it last applied. If the log has a later run, it is only suspect.

Three details came from thinking through how this could stall or leak:

- With two nodes down, a third may restart before it has applied its welcome, and must still count. So a boot carries on its
  predecessor's run until then.
- A late message from a dead boot would be welcomed, and would end its successor's run. So a boot is welcomed only once it has acknowledged
  an entry made since it was met. That costs a restarted node one more round.
- With two marks, one in memory and one on a second device, a node could run on by the first while the second went stale, and with two
  nodes down no third peer would hear of it. A node now keeps one mark.

A mark that is ahead of the log used to condemn the disk. But sequence numbers start again with each new log, so a stale mark could
condemn a sound disk, beyond vouching. It now counts only if it is of the same lineage, and its welcome is no older than the log's.

What is left cannot be known by anyone who is running: a disk and its mark put back together to a moment in a run whose end no three
other nodes have logged. Resuming a virtual machine's snapshot does that.

## The sticks

The suspicion was true, as the code shows: every write to the log was followed by a synced write of the same 21 bytes of the second device, on
all five nodes alike. Marks now go round 2,048 pages of 4 KiB. A stick that levels wear by itself gains nothing from that, and one that does
not gains at most that factor. We had no stick to measure. The number of syncs, and the wait for them, are unchanged. Worn sticks stop
their nodes, and lose nothing.

## What went wrong on the way

- The first alarm for a node of another lineage fired at every founding, since founders settle a few milliseconds apart. It must now be heard for a second.
- The simulation's bit flips found the pin file within a minute: a damaged key's name read as "no lineage". Unknown fields are now an error.
  Much later, seed 1275367007000402 flipped a digit in the pin of a node that was still empty, which then began a log in a lineage that
  nobody had. With a log beside it such a pin had always been contradicted. The pin now has a checksum.
- One more welcome in the log tipped two tests of flow control over their limits. On the commit before, 2 and 4 of 12 other seeds were over them too.
  Both now state the bound that the design gives.

## How we know

The simulation keeps copies of its machines as they were, and runs rehearsals, second foundings and another network on the side. Their disks,
stores and marks turn up in any machine, and whole spares take the addresses of any number of nodes. A node's own old disk returns with its
mark once that run is over. It runs the code that refuses a disk, judges a mark and shuts out a peer. It imitates `init rejoin`, which
`spares.txtar` runs on real processes. Six planted bugs each undo one rule, and the stories in `internal/consensus` catch all six. The
simulation's fixed seeds were tried on three of them, and caught those. With `-first 5000000 -seeds 1500`, the three random tests of
`internal/consensus` passed.
