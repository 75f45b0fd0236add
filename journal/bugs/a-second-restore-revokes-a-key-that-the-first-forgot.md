# A second restore, from a newer backup, revoked a key that the first had forgotten

- Kind: wrong answer
- State: fixed
- Test: `audit.TestALoadFromAHistoryThatHadForgottenAKeyDoesNotRevokeIt`, `audit.TestAKeyThatOnlyAHistoryBetweenTwoRestoresRevokedStaysRevoked`, `audit.TestARollbackStopsNoKeyThatWasGivenBeforeTheTrusteesRestart`

## How it showed

Ada added a tablet. Her region was restored from a backup older than that, and reopened, and she loaded a purse. It was then restored again, from a backup that had the tablet.
The corrections revoked the tablet, which she had never done. So they did a key that was given after a rollback, and before the trustees' restart. No money was lost.

## What caused it

A forgotten load stopped the keys that it left out, on the ground that the books had them before it. That is false if the load was made in a history that never had the key.

## How it was fixed

A key is stopped only if it was [named as revoked](restore-revives-a-key-whose-revocation-overtook-a-load.md). If she added the tablet again in the history between, and revoked it, it is.

## What it cost

Nothing more.
