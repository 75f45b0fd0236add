# A crash before one mark let an old copy of a machine pass for current

- Kind: lost data
- State: fixed
- Test: `consensus.TestACrashBetweenARejoinAndItsMarkDoesNotLetAnOldMachinePassLater`

## How it showed

A model acting as a developer simulated 3,154 fresh seeds at 3ab0f487. Seed 1514229171002738 failed with "r1/3 is not welcomed": the leader never gave one start of that node a rejoin entry.

That looked like a harness which expected too much. But the test above, on the consensus core, turns it into a loss.
The stopped node's whole machine is copied, and the node runs on and confirms a payment with two others. The copy then comes back, and elects a leader with the two that missed the payment. It was not shown on real processes.

## What caused it

A node's run ends with the write that records its rejoin entry. The log is written first, and the mark second. A crash between the two left a mark that still named the run, so the next start went on with it.
The leader saw that this run had rejoined, and proposed nothing. So the run never ended, through any number of restarts, and the log could no longer show that the node had run since a copy was made.

## How it was fixed

A start goes on with the mark's run only if the mark and the log name the same rejoin entry.

## What it cost

Nothing. No format changes. A node that is in such a run already leaves it at its next start that the mark cannot prove.
