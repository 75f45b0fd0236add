# A dismissed treasurer still read the treasury

- Kind: security
- State: fixed
- Test: `ledger.TestADismissedTreasurerReadsTheTreasuryNoMore`

## How it showed

A treasurer added his own key as a reader of the treasury. After the trustees had removed that key from the charter, it still read the balance and the history.

## What caused it

Readers were the account's business and offices the charter's, and nothing joined them.

## How it was fixed

An amendment that removes a treasurer revokes all of the treasury's readers, since any may be his.

## What it cost

Honest readers need new keys after each change of treasurer. The treasury's history has no line for these revocations; the amendment is their record.
