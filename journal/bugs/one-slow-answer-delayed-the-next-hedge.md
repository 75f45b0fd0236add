# One slow answer delayed the next scan's hedge by as much

- Kind: load
- State: fixed
- Test: `phone.TestThePhonesFailOverAsTheTableSays`, `web.TestThePagesFailOverAsTheTableSays`

## How it showed

A model found it by reading the wallet. A member whose scan had stood in a backlog for ten seconds waited fifteen at her next scan, if its first dial met a silent node. No drill shows it, since a drill's phone pays only once.

## What caused it

A wallet hedges after half as long again as its usual wait, and took its latest wait for that if it was the longer. That is meant for a link that has slowed.

## How it was fixed

One answer now raises the usual wait to a second at most. Only the median of five can raise it further.

## What it cost

A link that slows to over 1.5 s brings needless hedges for three answers, and not for one.
