# A forgotten payment abroad is paid again if it is signed afresh under its old id

- Kind: lost data
- State: fixed
- Test: `audit.TestAForgottenExportIsNotPaidAgainUnderItsOldID`, `losses.TestSearchOrdersSignedAfresh`

## How it showed

The manual admitted it, and the test shows it. A restore forgets a payment that another region has credited. A program signs the same order for the new generation, and the payee has it twice.

## What caused it

An export does not carry its order's id, so the correction cannot tell the restored books that the id is used.

## What was tried

The old signature is refused for ever, and the command line and the Go client sign no id afresh that may have been forgotten. A till's sale that is paid twice goes back, since its export names the sale.

To name every order so was then built: from level 3, a payment abroad with no sale put 64 bits of its id's SHA-256 in the export's `Sale`. That needs no new format, and the test passed. It was taken out again for its cost.

| `BenchmarkImport`, in slices of 256, on the tests' books in memory and a busy machine | Time for each import | Allocations for each slice |
|---|---|---|
| Plain | 0.35 to 0.58 µs | 93 |
| Each with a name | 14 to 22 µs | 2,141 |

The destination keeps a row for every import for ever, and a full slice is too much work for one entry. So no flood would meet its target.
It also failed one test of the ledger's outcomes, and three of the deep audit across the activation, which were not traced.

What is left to try is a name of another kind, which the destination only archives and confirms, and which the source notes when a correction charges it. That changes three formats, and the source must also hold exports until its corrections are booked.
To refuse any payment like a corrected one would refuse next week's rent too.

## How it was fixed

From the switch to level 4 [an export carries four bytes of its id's hash](../forgotten-exports.md), and the correction that charges its payer uses that id up again.
Until a pair is reconciled, the region that lost history takes no order to send money there.

## What it cost

Four bytes for each certificate. After a restore or a fork, payments to a region wait for its corrections, as payments from it already did.
An export from before the switch has no hash.
