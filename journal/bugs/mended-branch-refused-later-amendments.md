# After a mend, one branch refused every later amendment

- Kind: crash or hang
- State: fixed
- Test: `charter.TestWhatOneBranchRetiredBeforeAMendNeverStopsItFollowingTheOther`

## How it showed

One branch had appointed and retired a key that the other never knew. After the mend the other gave that key an office. The first refused that amendment, and so all later ones, with no alarm.

## What caused it

Whether an amendment was valid depended on the keys and node ids that a branch had retired, which the charter's hash does not cover.

## How it was fixed

A region holds an amendment only to what was retired since the last mend, which is the same on every branch. Drafters and signers still hold it to all that their own branch has retired.

## What it cost

A quorum whose own charters never knew a key can bring it back after a mend.
