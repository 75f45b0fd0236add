# Status asked for a vouch where none was needed

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestNobodyAsksForAVouchOnceTheFifthIsBackOrExcused`, `consensus.TestFourGoOnWithoutTheFifthThoughOneOfTheirLedgersHasRotted`

## How it showed
An independent review found three cases. Just after an excuse, all four nodes suggested `vouch`. So did a fifth node that had just been started.
And with the fifth dead and one ledger rotten, the nodes refused `excuse`, which would have done, and asked for three vouches. A vouch for an old disk can erase payments.

## What caused it
The time allowed for an election ran from the last leader, and not from when a quorum came together. A node judged who was present before
the others had reported. And a node with a rotten ledger was counted as lost, though it still votes by its log.

## How it was fixed
No vouch is suggested in a node's first two seconds, or in the first four of a quorum. Whether an excuse would do is judged by how each node votes.

## What it cost
Where a vouch is needed after all, `status` says so up to four seconds later.
