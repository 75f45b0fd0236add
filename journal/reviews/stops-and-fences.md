# A review of stops and fences

An independent review attacked the fixes of [the first hostile review](hostile-first.md), as a thief with a stolen phone and then as an honest traveller. Its tests ran on ledgers in memory.

## What was found

Each was shown by a test, and fixed.

- [A thaw gave an account back to the thief who had buried his revocation](../bugs/a-thaw-revived-a-buried-revocation.md).
- [A cure made a purse forget a revocation](../bugs/a-cure-made-a-purse-forget-a-revocation.md).
- [A treasurer could read another region's treasury](../bugs/a-treasurer-read-another-regions-treasury.md).
- [A backup verified with a false stop, or with a cure in the wrong place](../bugs/a-backup-with-a-false-stop-or-cure-verified.md).

## What held

- **A purse behind a fence.** In 96 stories of freezes, thaws and revocations, before the backup, after it and behind the fence, the purse ends as its account does, and can be thawed and spent.
  A thaw behind the fence may be undone by the stop, and must then be given again.
- **The mark that the trustees have set a cap.** The deep audit does not check it, and need not, since a restore clears it. A test of caps fails if it does not.
- **Refusals in their own record, and the bound on a purse's lines.** These were only read.

## Changed tests

The fixes changed no existing test, but for a field's name in the vectors.

This review changed two. `TestATreasuryTopsUpAnotherTreasury` now has the holder agree. The test of every field no longer excuses a stop's peer, and excuses
its new field, which does nothing to an account that has only one key.

## Not covered

The deep audit takes from the rows when a peer was last cured. Nor does it check the key history that a purse keeps until the next word.
