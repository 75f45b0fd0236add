# A recall that more than 64 loads have overtaken sends nothing

- Kind: wrong answer
- State: open
- Test: `ledger.TestARecallIsHonouredHoweverManyLoadsOvertookIt`

## How it showed

Ada asked for her purse of 10 home, and then loaded it 65 times. The loads arrived first. The 10 stayed in the purse, and nothing told her so.

## What caused it

A recall leaves the later loads in the purse, and so must add them up. It reads at most 64, so that no peer can make one record cost without bound.

## What was tried

Nothing yet. A running total would not do, since loads come in any order and each recall begins at another. The sum could be made in steps, over several entries.

## Known issue

A request to send a purse home does nothing if more than 64 later loads of that purse arrive before it. The money stays spendable in the purse, and
asking again brings it home.
