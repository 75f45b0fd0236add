# Review: kept ledgers, machines' ids, relays' files and the runbook

An independent review of fixes that earlier reviews had made, as a tired operator.

## Found

- [Junk on a drive](../bugs/junk-from-a-relay-kept-cargo-off-a-drive.md) still kept a relay's true cargo off it. Fixed.
- [Machines with no id](../bugs/a-stale-mark-outlives-a-vouch.md) were not told apart, and the shipped container was given none. Fixed, unless they share a name too.
- The runbook gave the trustees a kept ledger, which `backup verify` refuses, and no way to read it. It now gives one, and a test follows it through the node's own functions.
- It did not say that a missing `generation_file` raises `mark_unusable`, or that setting one makes the next start a suspect's.

## What held

- With the built program: the README's first payment in a fresh clone, `pending` on one page and on none, raising and lowering a budget, `confirm-time` with the right time, and `generation_file`.
  The other changed procedures were only read, and left to their scripts.
- A symbolic link or a directory is never taken for a recovery copy. By reading, the check of its owner passes on FAT, where all files have one.
- By reading: a patch skips no row of usage from the space before it, the stretches before a gap are used only while entries are hidden, a retry out of reach gets the log's own answer,
  and no empty page of pending exports says that there are more.

## Left as it is

- A node with no room for its kept ledger writes until the room is gone, deletes that, and tries again with a fresh copy after half a second. It loses nothing, but it is not idle. ([Since fixed](../bugs/a-node-with-no-room-to-keep-its-ledger-never-rested.md).)
- A kept ledger has only what its node had applied, where a salvage has the log's last entries too.
- `courier load --new` goes by records alone, so it leaves out a true parcel after the same office has loaded junk in its place. A plain load takes it. ([Since fixed](../bugs/junk-on-an-earlier-drive-kept-a-parcel-off-the-next.md).)

## The test that was replaced

`TestALedgerOlderThanTheTrailIsKeptForAnOperator` demanded that such a ledger is not replaced. Its successors showed that it is saved, but not that it stays if saving fails.
`node.TestANodeThatMissedHundredsOfElectionsComesBackByItselfAndKeepsItsOldLedger` now demands that too, and fails if the error is ignored.
