# The follower copies for a suspended operator alone

- Kind: lost data
- State: fixed
- Test: `ledger.TestASuspensionBringsBackTheBackupKeysThatItsOperatorReplacedLately`

## How it showed

A tester, which was a model, had a thief name a follower and a backup key of his own. The suspension dropped his follower. The true one then encrypted its copy to his key alone, receipts were given, and nothing warned.

## What caused it

The suspension put back the follower, and not the keys. The warning went by the charter, and not by who serves.

## How it was fixed

From level 5 the ledger keeps the last backup keys that stood for 31 days, and a suspension within 31 days of a change brings them back. If the operator named no stand-in, the new keys stay beside them, since they may be the only ones that the office still has. `status` warns in either case.

## What it cost

A key that an honest operator dropped within the month comes back with her suspension, until `backup allow` is run. A thief who goes unnoticed for longer leaves only the warning.
