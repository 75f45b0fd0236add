# Two registrars who opened different rolls opened members twice

- Kind: wrong answer
- State: fixed
- Test: `api.TestTwoRegistrarsWithDifferentRollsOpenEachMemberOnce`, `api.TestRivalRollsThatAreGroupedDifferentlyOpenEachMemberOnce`, `audit.TestAPlaceholderOpensAnotherAccountOnlyOnceItsLastIsClosed`

## How it showed

Two registrars ran `members open` together, on files of 11,990 and 12,000 rows, while the leader was killed. Then 1,475 members had two accounts, though each run had said "Nobody is opened or funded twice".
Each of the 12,000 was funded once. With the same rows in two orders, nobody was opened twice.

## What caused it

Each registrar has ids of her own, and the ledger let two accounts have one placeholder. So two lists that differed in one row were both opened whole.

## How it was fixed

From level 2 the ledger refuses, as `already_opened`, an order that lists a placeholder whose last account is still open. The deep audit judges both answers.
[The other rules that were weighed](../roll.md#opening-once) are in the journal.

## What it cost

Each node keeps a map in memory, with an entry for each member who was brought in. The registrar who comes second runs her command again.
