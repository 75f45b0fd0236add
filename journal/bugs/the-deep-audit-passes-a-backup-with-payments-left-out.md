# The deep audit passes a backup with local payments left out

- Kind: wrong answer
- State: open
- Test: `audit.TestABackupThatLeavesOutALocalPaymentIsFound`, `audit.TestARefusalThatWasNotDeservedIsFound`, `audit.TestACreditBeyondItsCapIsFound`

## How it showed

Books that lacked a payment from Ada to Ben passed the deep audit, against a statement made after it. So did books that refused a payment for want
of funds that were there, and books that credited twice a cap. By reading, it also does not judge the spending of a purse in doubt, and takes
the dates of officers' orders on the region's word.

## What caused it

A statement gives only totals, which a local payment does not change. The audit checks what accepted orders did, and does not decide each order
again. The history does not say when cargo or an amendment arrived.

## What was tried

Nothing yet. Each statement could carry a digest of the history, which changes its format.

## Known issue

The deep audit of one node's backup does not notice local payments that were left out whole, refusals that were not deserved, or a cap that was
not kept. If a node is suspect, audit another node's backup too.
