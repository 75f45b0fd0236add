# Room for a copy

## The problem

A node that the log no longer reaches fetched its copy beside its stale hot state. All five disks fill together, so a region that was short of room [lost each node that was killed](bugs/a-killed-node-had-no-room-for-its-copy.md).

## The options

| Option | Verdict |
|---|---|
| Keep room for a copy free at all times | It overrides the operator's floor, and stops a region for a node that may never need it |
| Fetch only the pages of the open volume that are new | It cures the tester's case, whose hot state is nearly all pages. It does nothing for rows, id files, or a volume that has closed meanwhile |
| Empty the store in the running node | Consensus, the courier and the API would all see a ledger and a charter go backwards, which nothing else makes them do |
| **Close the node, give up the hot state, and open it again** | A log with an empty store is what follows a quarantine, which the simulation has long tested |

## The proof

The copy's chain of terms reaches back to the stale store, and continues it. Three other members have applied more, and report no damage or dispute. Consensus would not hear them if their history were another.
The node's own ledger is not disputed, and has not moved between the proof and the closing.

One rename gives the store up. The next opening moves its closed volumes to the new store, and deletes the rest, so a crash at any step is safe. The log stays, so the node forgets no vote.
No copy of the log is kept for an operator, unless the node is restarted again before its copy has come.

## An empty store was not enough

The open volume comes as rows, and is then written to its file, so for a while it takes twice its size. The tester's node would have had 56 MiB for twice 37.
On a cramped disk an empty store now moves the pages to the file before the install, deleting each part of 4 MiB as it goes. A store that is not empty cannot, since a crash would leave its old rows with the new file.
