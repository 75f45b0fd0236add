# A shop's link had a purse on another island pay a sale, and home paid it again

- Kind: wrong answer
- State: fixed
- Test: `web.TestALinkCannotMakeAPurseElsewherePayASale`

## How it showed

In an independent review. A shop on the buyer's own island added `from=holm` to its link, and her purse there paid. Her other device then paid the same code from home, with no warning and no split.

## What caused it

Home asks only the purse on the payee's island, and a ledger does not note the sales that its own members pay.

## How it was fixed

A sale is paid from home or from the purse on the payee's island, whatever its link says. The ledger's part was [fixed later](home-and-a-purse-abroad-both-paid-a-till-at-home.md).

## What it cost

Nothing.
