# A phone that she kept is revoked by her own removal of another

- Kind: lost data
- State: fixed
- Test: `ledger.TestKeysThatSheKeptAtHomeOutlastTheSameRevocationAtAPurse`

## How it showed

A tester, which was a model, had an old phone add a new one in a split. Her tablet revoked the old one at home, and then at her purse, as the wallet does by itself. When cargo crossed, home revoked the new phone. No release had this: it came with [the fix for keys that a removed phone added](a-key-added-by-a-removed-phone-still-spends.md).

## What caused it

Home took the keys that the purse had not heard of, though the report's signer had seen them at home. The judge of rights had no row that revoked in both places, and the audit's model allowed it.

## How it was fixed

Home records who revoked a key there, and that signer's report of the same key takes no other. Sparing them after anybody's revocation at home was weighed and dropped: a thief could then save his key by revoking the stolen phone himself. The judge has the row, and the model forbids it.

## What it cost

One row for each revocation at home. If she revokes at home with one device and at the purse with another, the unseen keys still go, since home cannot tell the first from a thief's. So they do if a restore makes home forget her revocation.
As in 0.4, that purse does not admit the kept phone, since a key that it has revoked signed for it.
