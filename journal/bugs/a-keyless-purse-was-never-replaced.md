# A keyless purse was never replaced

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestAKeylessPurseIsReplacedThoughItsFoundersAreTheSame`

## How it showed

A model acting as a tester found it. A second phone revoked the first at the purse, and the first revoked the second at home. Every load then came back as `no_key`.

## What caused it

An anchor hashed only the address and the founders. Home founded the next purse with the same key, and so named the dead one again.

## How it was fixed

From the switch to level 3 a deed has [a serial](../freezes-across-purses.md), which each replacement raises and the anchor hashes.

## What it cost

It changes a record between regions. A first purse keeps its bytes and its anchor.
A client asks home to confirm any later purse, even one that its own key founded alone, and waits up to two seconds for that in a split.
