# A purse misses a recovery if a registrar retires

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestAPurseFollowsARecoveryThoughARegistrarHasSinceRetired`

## How it showed

A model acting as a tester found it. In a split, two registrars recovered an account, and one left office before the link returned.
The purse dropped her old key, and refused her new one. No money is lost.

## What caused it

The purse counts a recovery's signers among the registrars who serve when it arrives, and amendments travel ahead of it.

## What was tried

Nothing was built. Three ways were weighed:

- To count former registrars would give every purse to a thief who has home's checkpoint keys and two dismissed registrars' keys. He can forge any date or index too.
- Home could replace the purses of recovered accounts whenever a registrar leaves. It does not know which have heard, so it would empty purses that travellers are using.
- The amendment could commit to the recoveries that the leaving registrar had signed. That is sound, but needs a new field, a proof in each deed, and home's books when the trustees sign.

## How it was fixed

From the switch to level 4, a purse that a word leaves with no key tells its home, which founds another on her present keys. See [A purse reports home](../purse-reports.md).

## What it cost

The old purse's money comes home, and she must load the new one.
