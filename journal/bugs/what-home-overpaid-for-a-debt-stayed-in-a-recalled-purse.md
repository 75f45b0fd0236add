# What home had paid for a purse's debt stayed abroad after a recall

- Kind: wrong answer
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 110,000 random stories, home paid a purse's debt of 6, and both regions forgot that. The purse repaid the debt itself, and was recalled.
Home was then restored to books that remembered paying. A correction credited the 6, which stayed in the purse. Her total was right.

## What caused it

A purse is swept once for each recall, and afterwards only for what it owes that recall. That counted loads and homecomings, and not what home pays for a debt.

## How it was fixed

That payment counts too, whether cargo or a correction brings it. The debt is repaid first, and a purse that has been recalled sends home the rest.

## What it cost

A sweep that mostly sends nothing, after each such payment.
