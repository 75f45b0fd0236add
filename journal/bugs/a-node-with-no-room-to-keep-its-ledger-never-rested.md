# A node with no room to keep its old ledger filled its disk twice a second

- Kind: load
- State: fixed
- Test: `node.TestANodeThatMissedHundredsOfElectionsComesBackByItselfAndKeepsItsOldLedger`

## How it showed

A node that had to save its ledger before taking a copy wrote until its room was gone, deleted that, and began again after half a second, with a fresh snapshot from a donor.

## What caused it

Every failed step of a repair had the same pause, though only an operator can end this failure.

## How it was fixed

The pause after it doubles, up to a minute.

## What it cost

Once room is made, the node may take a minute longer to come back.
