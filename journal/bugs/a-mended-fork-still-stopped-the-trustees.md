# A mended fork still stopped the trustees

- Kind: wrong answer
- State: fixed
- Test: `cli.branches.txtar`

## How it showed

A tester mended a forked charter by the manual, and then lost a region. `recover` told the trustees to run `charter --from` on its folder.
That said "the charter has forked", and so they could not sign the file that reopens the region.

## What caused it

Trustees are offline, and signing a mend does not put it in their charter. Theirs ended on the branch that they had signed for last, and the region's file was of the other.
The command stopped at that file's first rival amendment, and never reached the mend. A member who updated from the other branch met the same.

## How it was fixed

If the other branch has a mend that amends the very charter that is held, the command takes the amendments from there on. It verifies them as usual, and keeps its own earlier ones.

## What it cost

Nothing.
