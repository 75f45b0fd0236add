# A credit stays pending if both regions lost its slice

- Kind: crash or hang
- State: open
- Test: `ledger.TestACreditSettlesThoughBothRegionsLostItsSlice`

## How it showed

It is what is left of [a credit in a lost volume](a-credit-in-a-lost-volume-stays-pending-at-a-restarted-source.md). Holm credits Skerry's exports of 3, 4 and 5, and loses that volume on every disk and backup.
Skerry is restored from a backup that has only the first. That one is pending for good, though its payee has the money.

## What caused it

Holm keeps one root for the slice, and Skerry no longer has it. Take a second story, in which Skerry was rolled back unawares, and made an export of 7 at the same index, which never arrived. Its payer is owed a refund.
In both, Holm knows that it credited that index, and Skerry has one export that it cannot match with the root.

## What was tried

A model tried these on throw-away code.

| Trial | Result |
|---|---|
| The source believes the credit if its own stream ends short of the root | The test passes. But the 7 is called delivered too, and nobody has it. `ledger.TestASourceThatLacksTheKeptRootSettlesNothingUntilTheSliceIsBack` now has that story |
| The trustees correct the export, and that answers in place of the slice | It settles in both. But to credit the payee pays the 3 twice, and to charge him takes 7 that he never had. The confirmations that they go by have a gap there |
| The destination keeps every credit's mark outside the volumes | It would be exact. Only its cost was measured: 0.87 µs for each mark in a slice of 4,096, and 8 bytes of hot state for ever. Every import would pay that, and the flood already misses its target |

The first two turn a payment that waits into a wrong answer, so neither was kept.

## Known issue

It takes a lost volume at one end, and at the other a restore from an older backup than the follower's copy, or a rollback. `backup refill` settles it if any copy of the volume turns up.
Otherwise ask the payee. If he never had the money, the payer's treasury can make it good.
