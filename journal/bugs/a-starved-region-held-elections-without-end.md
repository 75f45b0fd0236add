# A starved region held elections without end

- Kind: load
- State: fixed
- Test: `consensus.TestARegionThatIsStarvedEverywhereKeepsItsLeaderAndAnswers`, `consensus.TestLeadersStopHandingOverOnceEachHasBeenSlowInTurn`, `consensus.TestPatienceEndsWithTheStarvation`, `consensus.TestACallThatIsGivenUpLeavesItsConnectionForTheNext`

## How it showed

A developer found it while [hunting tests that fail now and then](../flaky-tests.md). Regions whose nodes shared too few cores changed their leader every few seconds, or never settled on one.

## What caused it

Two things. A leader's lease, its own check for a quorum, and the time given to an election were fixed. With 400 ms on each message no leader lasted, and nothing was decided.
And where processor is short, leading makes any node the slowest, so each leader handed over to the next.
A read also gave up on the leader after two seconds, where a payment waited five.
A call between nodes that missed its deadline closed its connection, so starved nodes spent half of their time on new handshakes.

## How it was fixed

Those limits, and a read's, stretch with the delay that a majority of the nodes report. Only two leaders in a row leave for being slow, and then one a minute.
A slow leader that stays sends its clients to other nodes. A call that is given up has five seconds to finish, and its connection is kept.
[Starved regions](../starved-regions.md) has the figures.

## What it cost

While most nodes are slow, a leader that truly fails without a broken connection is replaced later: by up to seven seconds.
After two slow leaders, a third whose disk is slow can stay for a minute. No message changed.
