# A patch dropped the counts of budgets, and called the store mended

- Kind: lost data
- State: fixed
- Test: `store.TestAPatchLeavesOutNoRowOfUsage`

## How it showed

A store had one bad block among its rows of usage, and no peer that could lend them. [The patch](a-bad-block-waits-for-a-whole-sound-store.md) succeeded, and
963 of 1,400 rows were gone, most of them sound. After a restart that node would have forgotten what those accounts had spent of their budgets. No money was touched.

## What caused it

A patch passes over keys that nobody can read, and trusts the digest to show whether they had rows. No digest covers usage.

## How it was fixed

No key of usage is passed over. The patch fails, and is tried again.

## What it cost

Bad blocks of usage that adjoin on every node in reach are not patched.
