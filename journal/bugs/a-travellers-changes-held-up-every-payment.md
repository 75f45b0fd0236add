# One traveller's keys and limits held up every payment

- Kind: load
- State: fixed
- Test: `ingress.TestFewOrdersThatEachPurseMustBeToldOfAreInFlightAtOnce`, `store.TestNoEntryCostsMuchMoreThanItsSizeWhateverCameBefore`

## How it showed

The cost test's limit had been raised for deeds, but its deeds had one link. With eight links and a purse in each of 39 regions, one new key reads and writes 420 KB.
One such member then sent batches to all five nodes, while another paid. The nodes shared three busy cores with her, so only the ratios carry over. The longest wait, old and new in turn:

| Her batches | Before | After |
|---|---|---|
| New limits | 1,291, 826 and 1,243 ms | 122, 177 and 162 ms |
| Keys added and revoked | 645, 635 and 843 ms | 305, 305 and 285 ms |

## What caused it

Such an order was weighed as one export, and she could have 512 in flight at each node. A greater weight would not have done, since orders that are sent one by one pass no window.

## How it was fixed

An account's new keys and limits have a share of their own at each node, of four orders.

## What it cost

A batch with more than four of them for one account is answered `busy` in part.
The share does not bound several such members together, a registrar's orders about them, or revocations, which keep their sixteen. [The window now does](several-travellers-changes-held-up-every-payment.md).
