# The deep audit passes a backup with local payments left out

- Kind: wrong answer
- State: fixed
- Test: `audit.TestABackupThatLeavesOutALocalPaymentIsFound`, `audit.TestARefusalThatWasNotDeservedIsFound`, `audit.TestACreditBeyondItsCapIsFound`, `audit.TestTheDeepAuditCountsWhatItCouldNotJudge`

## How it showed

Books that lacked a payment from Ada to Ben passed the deep audit, against a statement made after it. So did books that refused a payment for want
of funds that were there, and books that credited twice a cap. By reading, it also does not judge the spending of a purse in doubt, and takes
the dates of officers' orders on the region's word.

## What caused it

A statement gives only totals, which a local payment does not change. The audit checks what accepted orders did, and does not decide each order
again. The history does not say when cargo or an amendment arrived.

## How it was fixed

A statement carries a running hash of every order answered, with its time and its refusal, and the backup must pass through that. So three nodes vouch for each
answer up to the statement, dates and the spending of purses among them. `audit --deep` has one made first. The audit also decides the common refusals again, and counts
credits against caps. Its report says how many orders came after the statement, and how many refusals it could not judge.

## What it cost

One more hash for each order applied, and 32 bytes in a statement. The formats of the statement and the store rose.
