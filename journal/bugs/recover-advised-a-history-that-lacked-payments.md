# `recover` advised a history that lacked copied payments

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/recover_twice`

## How it showed

A model acting as a tester found it, in two runs of two. A region was restored from a nightly backup while its follower ran on, and began a second history.
Before reopening, the operator started again from the first. `recover` refused, and told her to name the second, which lacked a copied 55.00.

## What caused it

[The refusal of a superseded history](recover-took-a-superseded-history.md) took any later lineage to hold all of the earlier one.

## How it was fixed

A history's notes do not say what it was restored from. So the refusal now says that each may hold what the other lacks, and asks whether the region reopened.
An operator who names the later history from the start is told of the earlier ones, by `recover` and by a restore of the whole region.

## What it cost

Nothing.
