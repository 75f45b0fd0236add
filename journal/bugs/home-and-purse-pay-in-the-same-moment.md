# Two devices that pressed together paid one sale from home and from a purse

- Kind: wrong answer
- State: fixed
- Test: `web.TestTwoDevicesThatPressTogetherPayASaleOnce`, `web.TestASecondTryFromHomeOvertakesAPursesOrderAndPaysTheSaleOnce`, `web.TestAPursePaysAfterAWarningWhenHomeAnswersAndTakesNoOrders`

## How it showed

One device was about to pay a code from home, and another from the purse. Each asked the other account and was told no, and then both orders arrived.

## What caused it

The two accounts are in two ledgers, and neither knows the other's ids. A "no" said nothing of an order that was on its way.

## How it was fixed

A device chooses its own account's id for the sale. Then it uses up the other account's present id with an expired order, or finds that a payment has taken it. Only then does it pay.
Of two devices, one chose first, and the other used up that id or a later one. So both cannot be paid. A refusal only moves an account on to its next id, so the sale can always
be paid. Home's first id uses nothing up, and so of two first tries exactly one is paid. [A split](home-and-purse-both-pay-in-a-split.md) is left to the payee's ledger.

## What it cost

A purse's payment of a code first writes a refusal at home, and waits for two more answers from there. If home takes no orders, the member is warned and presses again.
