# A tab said "Nothing was paid" of a sale that another had paid

- Kind: wrong answer
- State: fixed
- Test: `web.TestNoTabDeniesASaleThatAnotherHasPaid`, `web.TestAVerdictIsNotRepeatedFromMemoryWhileTheRegionCannotBeAsked`, `web.TestAPhoneThatOnlyAsksDoesNotTakeAnotherDevicesRefusalForItsOwn`

## How it showed

A sale was refused, and then paid at a second try. An older tab, or another device, went on saying "Refused" and "Nothing was paid", which invites
paying again in cash.

## What caused it

A refusal speaks for one id, and a sale has a sequence of them. The screen took the refusal that it remembered for the fate of the sale.

## How it was fixed

While the screen of a failed try at a sale is in view, it asks the ledger whether any id has paid it, in the purse and at home. It says that nothing
was paid only while both say so, and otherwise that it is not confirmed. The attempt to tell whose refusal it was, by sending the order again, is
gone.

## What it cost

A few reads every two seconds while such a screen is in view.
