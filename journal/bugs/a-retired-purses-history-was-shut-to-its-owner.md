# A retired purse's history was shut to its owner

- Kind: lost data
- State: fixed
- Test: `api.TestARetiredPurseIsReadByItsSuccessorsKeys`

## How it showed

A traveller loaded and spent a purse at level 1. After the switch she loaded it again, and its old history and receipts then answered `forbidden`.

## What caused it

A retired purse has no keys, so that nobody can spend it. The same keys said who may read it.

## How it was fixed

A key reads a retired purse if that purse once had it and never revoked it, and the current purse has it now. No rule of the ledger changed.

The current purse's keys alone would let a thief of her home's keys found a successor and read her past. The old keys alone would outlast a revocation.

The first fix let in a key that had been revoked at the old purse, once it founded a successor alone. It also opened the old purse's feed, which ended at once, so a client came back for ever.
A second reader found both, and each has a test.

## What it cost

A phone that she gets later cannot read the old purse, and the wallet does not show it.
A key that the old purse only lost by a cure or a restore does not count as revoked. So a thief who gave a purse of level 1 his own key can read it again, if he steals its home's keys a second time.
