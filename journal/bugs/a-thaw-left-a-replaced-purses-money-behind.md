# A thaw left a replaced purse's money behind

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestOneThawFreesWhatAReplacedPurseHolds`, `losses.TestSearchFreezesOfReplacedPurses`

## How it showed

A model acting as a tester found it. A frozen purse with 50.00 was replaced. The registrar thawed the new one, its owner sent it home, and the 50.00 did not come.

## What caused it

The freeze was copied to the new purse, and each copy needed its own thaw.

## How it was fixed

From level 3 [a thaw of the current purse thaws the retired ones](../freezes-across-purses.md), which then send their money home.

## What it cost

A thaw reads each purse of the address. Money that a thaw left behind before level 3 needs a thaw of the old purse.
