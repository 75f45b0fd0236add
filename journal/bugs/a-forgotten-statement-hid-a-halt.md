# A forgotten statement hid a halt from the peer

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestAPeerHearsOfAHaltThoughAForgottenStatementComesBackLater`

## How it showed

The simulation's fresh seed 6628783876893827393 failed with "the fork is not found". A region that was rolled back had halted its stream, and its peer never heard.

## What caused it

The region halted, and made a statement that said so. Then a statement of its own lost history came back, and outranked that one. Its stream was halted already, so no new statement fell due.

## How it was fixed

From level 3, a forgotten statement always makes a new one due. The seed is now a fixed one.

## What it cost

One more statement. At level 2 [the peer hears only with the region's next change](a-forgotten-statement-hides-a-halt-at-level-2.md).
