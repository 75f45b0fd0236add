# A recall misses a purse that a rollback past the switch forgot

- Kind: wrong answer
- State: open
- Test: `losses.TestARecallReachesAPurseThatARollbackPastTheSwitchForgot`

## How it showed

[The search over losses](../loss-search.md) found it in one of 100,000 random stories. After the switch an allowance put 14 in Ada's new purse. Her home was then
rolled back to level 1, and she recalled the purse. When recovery had ended the 14 was still abroad.

## What caused it

By reading: a recall of level 1 has no stamp. At its restart home founds the purse anew, which retires one of level 1. But the same keys give the same anchor,
so the forgotten purse stays current, and `restatePurse` has no stamp to repeat.

## What was tried

Nothing yet. `foundAnew` could stamp an unanswered recall of level 1 with the date on which it was asked. A fresh stamp would take a later load home.

## Known issue

If a member's home region is rolled back to before the switch to level 2, and she recalls her purse before it hears of the switch again,
what she was sent since the switch stays in the purse. No money is lost. She should load the purse and recall it once more.
