# A new leader took long to reopen its links

- Kind: load
- State: fixed
- Test: `links.TestAfterAChangeOfLeaderNeitherEndCallsTheWrongNode`, `links.TestANewLeaderDoesNotCallForRecordsThatHaveArrived`, `links.TestAFirstCallFindsTheLeaderByWhatOtherRegionsHaveSaid`, `links.TestACrowdedTerminalGathersOutcomesAndHoldsNoCancelBack`

## How it showed

A model ran [200 regions on many machines](../whole-network.md#two-hundred-regions). The capital's leader handed over twice, and credits took 42.8 s at p99, against an aim of 10.

## What caused it

The new leader knew no peer's leader, so four calls in five went to a follower first, and every peer called the old leader again. It also called each peer whose statement had yet to acknowledge something.
All that came on a terminal that was full already, half of it with outcomes.

## How it was fixed

The leader tells its siblings what its calls have taught it, and names its successor to each caller as it hangs up. From level 5 an answer says who leads the other regions.
While over eight links are up, outcomes gather for ten seconds. [Reopening links](../reopening-links.md) has the figures.

## What it cost

On a busy pair a payer may see "delivered" ten seconds later. The payee waits no longer. A first answer is a byte longer for each region, and there are two new messages, on which an older node hangs up.
