# Trails, gaps in logs, and marks that are left behind

An independent review of the second session's changes to consensus.

## What held

- **Crossing a gap.** About 4,500 random stories rotted entries and lost ledgers on any number of nodes, among deposed leaders, splits and power cuts. None applied
  two histories, had two leaders in a term, raised a false `two_histories` or panicked. They check safety alone. With `committedBeforeGap` made wrong, 12 of 400 fail.
- **The trail,** by reading: restores, salvage, relabelled founders, snapshots that straddle a job, and raft's restart in `uncover`.
- **The proof for a resumed snapshot.** It holds, and covers two machines as well as one.

## What was found

- [A sound node that had missed 256 elections never came back](../bugs/a-node-that-missed-256-elections-never-came-back.md). Fixed.
- [A mark in another machine's memory was not known to be left behind](../bugs/a-stale-mark-outlives-a-vouch.md). Fixed where machines have their own ids.
- [Rot in the last writes of all five logs stops a region](../bugs/rot-at-the-end-of-all-five-logs-stops-the-region.md). Open.
- By reading only: a leader that is resumed with its memory can fork within its term, and the trail does not show that. It is noted with the resumed snapshot.

## Tests that were changed

| Test | Verdict |
|---|---|
| `outvotedWithRot`, `TestANodeThatHasLostEntriesElectsNobodyWhoLacksThem` | As strict. They stall the fetch only while no leader may be elected, and then demand the payment |
| `TestADiskThatComesBackWithItsMark…`, `blackout.txtar` | As strict: the vouch that lost the payment must be refused. They lacked the move to another machine, which now has a test |
| The simulated operator erases marks, and excuses a rotten node | Sound: both are the runbook's steps, taken only once faults have ended |
| `homecoming` | It did ask for the impossible. It now leaves out a little more than that: a third node that is merely down, or that saw the other's run end. `TestTwoMachinesThatArePutBack…` pin the impossible story and the second of those |
| Other regions are judged after a restore; tests run side by side | Stricter, and no change |
