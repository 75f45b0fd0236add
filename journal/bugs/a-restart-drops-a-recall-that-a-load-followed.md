# A restart drops a request to send a purse home, if a load followed it

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallThatALoadFollowedOutlastsARestart`, `audit.TestARecallOutlastsALoadMadeJustAfterARestore`

## How it showed

A tester found it on real nodes. Ada asks for her purse of 100, is told that it will come home, and loads 7 more. Her region is restarted before either has crossed. The 100 stays in the purse.

It is the same if either region is cured or restored, or if she loads just after her own is reopened, before it has repeated her request.

## What caused it

Home keeps only her last word on a purse. A load erases a request that has had no answer, so the new generation does not repeat it.

## What was tried

Home was made to keep such a request through a load. The first test then passed. But in the second all 107 came home, and the traveller was left with nothing: the load went ahead of the repeat,
and a purse keeps the amounts only of loads that overtook a control record. Marking the kept request as one that may be old failed in the same way. Neither was kept.

## How it was fixed

Home [keeps its last recall for ever](../recall-register.md), and repeats it in every generation. Each load names its trip, so the repeat takes no later load.

## What it cost

After a loss, a recall waits for the corrections.
