# A roll took the thousands of a balance for an address

- Kind: lost data
- State: fixed
- Test: `sheet.TestBothKindsOfTableMakeTheSameChecks`, `roll.TestARowIsReadRightlyOrRefusedAsPeopleSaveIt`

## How it showed

A tester, which was a model, wrote `1,Ann Berg,1,250.00` under `number,name,address,balance`. She was funded with 250.00.

## What caused it

Rolls and payrolls had a reader each. Only the payrolls' looked at the cell before an amount, and only the rolls' refused `#N/A`.

## How it was fixed

Both checks are in `Table.pick`, which every row of every file passes. So a payroll, a collection and a file of cards or members now refuse a spreadsheet's error too.

## What it cost

An address that is only a number, before a balance, needs the heading "address number". A memo of `#N/A` is refused.
