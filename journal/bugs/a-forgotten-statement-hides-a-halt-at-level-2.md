# At level 2 a forgotten statement hides a halt from the peer

- Kind: crash or hang
- State: fixed
- Test: `cli.TestDataOfLevel2ComesOverTheFloor`

## How it showed

It is what remains of [a bug that the simulation found](a-forgotten-statement-hid-a-halt.md), which is fixed from level 3.

## What caused it

A region that was rolled back halts, and makes a statement that says so. A statement of its lost history comes back later, and outranks that one. No new statement falls due.

## What was tried

Whether a statement is due is part of the replicated state, so the fix is a change of rule, and level 2's rules are frozen. A node could get round it only by an order that nobody gave, or by a new kind of cargo. Neither was built.

## How it was fixed

[The floor](../floor.md): this program never runs level 2.

## What it cost

The bundled 0.3 has the bug until its region activates level 3. The peers then hear with the next statement, as `ledger.TestAtLevel2TheNextChangeTellsOfAHiddenHalt` shows.
