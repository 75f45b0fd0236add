# `recover` was stuck at a swap that only the backup knew

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts/swap_only_in_backup`, `recover.TestASpareThatOnlyTheBackupHasSwappedInServesUntilTheNodesChange`

## How it showed

A tester, which was a model, found it. A spare was swapped in, and the region was lost. The copies of the homes and the office
were older than the swap, or an amendment had crossed it. Every machine said "the charter now names other nodes". Started anyway,
the spare took itself for idle, and set its restored ledger aside.

## What caused it

The founders come from the backup's books, but were compared with the home's charter. The spare asked only its home's charter
whether it had served.

## How it was fixed

A machine's note counts a spare among its founders while the charter has the epoch that the machine was restored under. The office
lists the machines that the notes name, and learns the swap from the nodes before it drafts. A spare that was restored as a
founder is not idle.

Copying the backup's swaps into each home was considered, and not built. A home's swaps are hashed into the founding, so the first
machine would have had to be restored twice, and a crossed swap has no signed document to copy.

## What it cost

Nothing.
