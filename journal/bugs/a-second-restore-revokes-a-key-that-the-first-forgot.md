# A second restore, from a newer backup, revokes a key that the first had forgotten

- Kind: wrong answer
- State: open
- Test: `audit.TestALoadFromAHistoryThatHadForgottenAKeyDoesNotRevokeIt`

## How it showed

Ada added a tablet. Her region was restored from a backup older than that, and reopened, and she loaded a purse. It was then restored again, from a backup that had the tablet.
The corrections revoked the tablet, which she had never done. No money was lost.

## What caused it

[A forgotten load stops the keys that it left out](restore-revives-a-key-that-a-new-purse-never-had.md), on the ground that the books had them before it. That is false if the load was
made in a history that began from an older backup.

## What was tried

No fix: it was found just before the session ended. To spare such a key is not plainly safe, since she may have added it again in the history between, and then revoked it as stolen.

## Known issue

If a region is restored, reopened, and then restored again from a newer backup than the first, a member who loaded a purse in between loses any key that only the newer backup had.
Her money is safe: she adds a new key, or has the account recovered if none is left.
