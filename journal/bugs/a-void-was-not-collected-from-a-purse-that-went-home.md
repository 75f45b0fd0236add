# A void refund was not collected from a purse that had gone home

- Kind: lost data
- State: fixed
- Test: `audit.TestAVoidRefundIsCollectedFromAPurseThatHasGoneHome`, `audit.TestADebtThatARegionWhichLostNoHistoryClaimsIsTakenOnlyIfAskedAndOnlyFromWhatCameHome`

## How it showed

A tester found it on real nodes. A visitor paid 15 from her purse to a shop on her own island, [a refund of 5 overtook the refusal](a-refund-that-overtakes-a-refusal-is-held-twice.md), and she sent the purse home.
The correction found the purse empty, so the treasury paid. `corrections --spent-loads` had nothing to correct. She kept 105 of her 100.

## What caused it

A purse's debt was charged at home only if the purse's region had lost history. A void is booked by a region that may have lost none.

## How it was fixed

If home has lost history, `--spent-loads` charges such a debt too, and `corrections` says NOT FINAL while a void may leave one. The purse's region credits the charge with `--unproved`.
Neither is offered for more than the purse's void refunds, so a region that has lost nothing takes a peer's word for no more than its own trustees made void.

To lift the condition alone was tried first. Home charged her, but the purse's region held the credit to be disputed, and its treasury stayed short.

A payment to a third region [is still not collected](a-third-regions-void-is-not-collected-from-a-purse-that-went-home.md).

## What it cost

The comparison reads the pages of one direction up to three times more. No format changed.
