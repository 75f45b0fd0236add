# A restart drops a request to send a purse home, if a load followed it

- Kind: wrong answer
- State: open
- Test: `audit.TestARecallThatALoadFollowedOutlastsARestart`, `audit.TestARecallOutlastsALoadMadeJustAfterARestore`

## How it showed

A tester found it on real nodes. Ada asks for her purse of 100, is told that it will come home, and loads 7 more. Her region is restarted before either has crossed. The 100 stays in the purse.

It is the same if either region is cured or restored, or if she loads just after her own is reopened, before it has repeated her request.

## What caused it

Home keeps only her last word on a purse. A load erases a request that has had no answer, so the new generation does not repeat it.

## What was tried

Home was made to keep such a request through a load. The first test then passed. But in the second all 107 came home, and the traveller was left with nothing: the load went ahead of the repeat,
and a purse keeps the amounts only of loads that overtook a control record. Marking the kept request as one that may be old failed in the same way. Neither was kept.

## Known issue

Suppose that a member asks for her purse and then loads it again, and either region is restarted, cured or restored before her request has reached the purse. The request can be dropped,
and the money that she asked for stays in the purse. None is lost, and asking again brings it home.
