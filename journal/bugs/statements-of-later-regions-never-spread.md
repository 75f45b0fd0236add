# In a large and busy network, only the first regions' statements spread

- Kind: crash or hang
- State: fixed
- Test: `courier.TestEveryRegionsStatementGetsItsTurnInAShortBudget`

## How it showed

An independent review found it. Where statements were made faster than 0.5% of the terminal could carry, a region never renewed those of regions late in the charter. Its drives then lacked them for the audit.

## What caused it

Offers were in the order of the charter, and the budget went to the first. Besides, a long statement had to be saved up for, and a shorter one always took the savings.

## How it was fixed

Offers are shuffled, and a statement may leave the budget in debt. Asking for the stalest first would be quicker, but a peer could then use up the budget by offering that one and never sending it.

## What it cost

The budget may be overdrawn by one statement, which it then repays.
