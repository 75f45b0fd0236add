# A resaved roll left members with phones unfunded

- Kind: wrong answer
- State: fixed
- Test: `api.TestACardNeverDecidesWhoIsFunded`, `members.txtar`

## How it showed

A tester, which was a model, funded from a copy whose phones had lost their leading 0 or +. Those members got no money and no letter, and every step exited 0.

## What caused it

A row whose card differed from the file counted as unopened, and later steps passed over unopened rows in silence.

## How it was fixed

A card is no part of a row's state. `open` files a phone only if it is another number, or has a prefix that the card lacks, and leaves phones alone if the file has no such column.
`fund`, `approve` and `letters` name each row that they pass over, and exit 1. The console lists them.

## What it cost

A script that takes a step for part of a file now sees it fail. A roll no longer changes how a card spaces its phone.
