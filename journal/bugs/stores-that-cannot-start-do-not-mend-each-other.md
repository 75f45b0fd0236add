# Five stores that each need a bad block to start do not mend each other

- Kind: crash or hang
- State: open
- Test: `store.TestStoresThatEachNeedAnotherBadBlockToStartMendEachOther`

## How it showed

Each store has rot in another of the blocks that a restart reads. None opens, so none can lend, though each block has sound copies. An entry that
needs a bad block stops a store in the same way. One store that still runs is enough for the region, once it has no damage.

## What caused it

A store that cannot read what it needs is set aside whole, and lends nothing from then on.

## What was tried

[The patch](a-bad-block-waits-for-a-whole-sound-store.md) mends such a block if a scrub or a read finds it first. It cannot mend a store that has stopped. Stores
stop at different entries, and a patch makes a peer's rows its own by applying the entries between, which is just what a stopped store cannot do.

A prototype then opened such a store's rows without its ledger, took a peer's rows as of any entry, and let the digest judge them. It ran on the test's two stores:

| Entries between them | Mended |
|---|---|
| 0 | Both |
| 1, and 5 | One |
| 50 | Neither |

So it works only if the bad block's rows are the same at both entries. It was not kept. A node would also have to lend from a store that it has set aside, and take that back,
and a store can be set aside for being wrong, with a digest that agrees with it. As the only store left, it would be copied by all.

## Known issue

If the books of all five nodes are damaged at once in parts that they need in order to start, or to apply a payment, the region stops. Restoring last night's
backup with `--with-log` loses nothing if the logs reach back to it. Otherwise [`islandline recover`](../../docs/recover.md#losing-a-whole-region) reopens it from the follower's copy.
