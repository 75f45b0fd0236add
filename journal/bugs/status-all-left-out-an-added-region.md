# `status --all` left out a region that was added

- Kind: wrong answer
- State: fixed
- Test: `survey.TestADeskAsksForAmendmentsThoughEveryRegionThatItKnowsIsSound`

## How it showed

A tester, which was a model, added a region and killed three of its nodes. At a desk with the founding charter, `status --all` did not list it, and exited 0.

## What caused it

It asked for amendments only if some node that it knew was not ready.

## How it was fixed

It always asks one sound region, its own if it can.

## What it cost

One more request in each run.
