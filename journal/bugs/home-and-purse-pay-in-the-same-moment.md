# Two devices that press together pay one sale from home and from a purse

- Kind: wrong answer
- State: open
- Test: `web.TestTwoDevicesThatPressTogetherPayASaleOnce`

## How it showed

One device was about to pay a code from home, and another from the purse. Each asked the other account and was told no, and then both orders arrived. A member who goes past the warning that
the other account is silent can bring about the same.

## What caused it

The two accounts are in two ledgers, and neither knows the other's ids.

## What was tried

[The other account is asked again when Pay is pressed](sale-paid-from-home-and-purse.md). That leaves the time that an order takes to arrive, at most two minutes. To close it, a device would first have to use up the sale's
id in the other ledger. That cannot be done in a split, which is when a purse is needed, and has not been built for the case in which both answer.

## Known issue

A member with two devices can pay one code twice, once from home and once from a travel purse, by pressing Pay on both at once or by going past a warning. The till shows the sale as overpaid, and the trader refunds one payment.
