# A recall misses a purse that a rollback past the switch forgot

- Kind: wrong answer
- State: fixed
- Test: `losses.TestARecallReachesAPurseThatARollbackPastTheSwitchForgot`

## How it showed

[The search over losses](../loss-search.md) found it in one of 100,000 random stories. After the switch an allowance put 14 in Ada's new purse. Her home was then
rolled back to level 1, and she recalled the purse. When recovery had ended the 14 was still abroad.

## What caused it

A recall of level 1 has no stamp. At its restart home founds the purse anew, which retires one of level 1. But the same keys give the same anchor,
so the forgotten purse stays current, and `restatePurse` has no stamp to repeat.

## How it was fixed

When home founds a purse anew, a recall of level 1 that is still the member's last word gets a stamp, and is sent. The stamp has the date and the generation in which she asked, so a later load's trip outranks it.

## What it cost

One more control record for such a purse. If home also forgot a load of level 1 that followed the recall, a later anchored load may come home.
