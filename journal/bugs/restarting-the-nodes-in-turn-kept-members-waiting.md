# Restarting the nodes in turn kept members waiting

- Kind: load
- State: fixed
- Test: `localnet.TestANodeThatIsToldToStopStillAnswersAMemberWhoHasScanned`, `consensus.TestANodeThatLeavesIsMissedAtOnceAndGoesOnVoting`, `httpd.TestAServerThatLeavesClosesItsPortAndWaitsForTheTapAfterAScan`, `httpd.TestAServerLeavesAtOnceUnlessATapIsExpected`

## How it showed

A tester, which was a model, restarted each node on the same program during a flood of half size. The worst ten seconds had a p99 of 7 s in one run and 16 s in another, where reads also went unanswered.

## What caused it

A stopping node closed its port and its members' connections, yet answered the roll for a second or two more. So the other doors took needed hedges for spare. Every member who had scanned there also needed a second handshake to pay, and all went to the next address.

## How it was fixed

A node that is told to stop first reports itself absent, and then closes its port. It goes on voting, and serves its open connections while any has had a scan and no request since, for five seconds at most.
[Coming and going](../coming-and-going.md) has the figures.

## What it cost

A node where members are paying takes up to five seconds longer to stop. One where nobody has just scanned stops as soon as it did.
