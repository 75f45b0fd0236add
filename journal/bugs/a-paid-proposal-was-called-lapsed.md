# A proposal that had been paid was called lapsed after a restore

- Kind: lost data
- State: fixed
- Test: `forgotten_approval.txtar`

## How it showed

A model acting as a tester approved a payment to another region, and restored an earlier backup. The proposal was shown as lapsed, so it was proposed and paid again.

## What caused it

Every undecided draft of an earlier generation was called lapsed. But another region keeps what it was sent.

## How it was fixed

Such a draft is `unknown` if it pays another region, and `pay` refuses the same payment while it is listed.

## What it cost

A new state in the API. One that was never approved must be paid under another memo. A proposal that the restore forgot altogether, or that is over seven days old, is not listed.
