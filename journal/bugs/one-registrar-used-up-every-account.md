# One registrar could use up a region's accounts for good

- Kind: security
- State: fixed
- Test: `ledger.TestOneRegistrarCannotUseUpARegionsAccounts`

## How it showed

With 9,783 orders a registrar opened ten million accounts. After his dismissal no newcomer could enrol there, and no visitor could open a purse.

## What caused it

Numbers are never freed, and nothing bounded one registrar's share of them.

## How it was fixed

One registrar's key may open or invite two million members, which is more than the whole cooperative.

## What it cost

A row for each registrar. What a dishonest one has opened still takes up memory.
