# A half-copied follower passed as a nightly backup

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowersCopyWithNoSummaryDoesNotPassAsWhole`

## How it showed

A model acting as a tester found it on real nodes. It removed `log/`, `reached.json` and the summary from a follower's copy. `backup verify` and `recover` exited 0, and a copied payment of 100.00 was gone.

## What caused it

Only the summary said that the end of the log had been noted, and a missing summary was taken for "it was not".

## How it was fixed

Every release's follower writes the summary before the state. So where anything else of a follower's is left, a missing summary now calls for the note of the end. [With nothing left](a-followers-bare-state-passes-as-a-nightly.md) the bug stays.

A model acting as a tester then found two more faults on real nodes:

- A sound nightly backup with no summary was refused if it lay beside `follower.lock`. The lock now counts only for a folder whose name begins as a history's does. `backup.TestOnlyAHistoryBesideAFollowersLockIsTakenForTheFollowers` shows it.
- `recover --rehearse --until-damage` failed and advised that very flag, since its audit replayed the log again without it. The audit now ends where the restore did. `cli.TestScripts/follower` shows it.

## What it cost

The last release wrote no such note. A copy of its making that has lost its newest summary needs `--until-damage`, which restores all the log that is there.
