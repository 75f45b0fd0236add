# Members went unanswered with two nodes down, and after a stall

- Kind: load
- State: fixed
- Test: `door.TestMembersDoNotNoticeTwoSilentNodes`, `door.TestAfterAStallNewMembersAreServedAtOnceAndTheStalledSoonAfter`, `door.TestDialsAreClosedOnlyOnceTheyAreOfNoUse`, `consensus.TestARollCallSoonMissesASilentFollowerAndOneThatSendsItsClientsAway`, `consensus.TestABusyNodeDoesNotSendItsClientsToIdleOnesThatAreCatchingUp`, `consensus.TestABareMajorityWithNothingToSpareTakesOnlyATrickleOfBulk`

## How it showed

A model acting as a tester ran `drill flood --phones --down 2 --give-up 2m --lines 0` 18 times. Each run left from 7 to 54,221 of about 490,000 members unanswered.
In three the checker called a promise broken. In the one whose evidence was kept, no node had answered a read for 7 to 11 s, while payments were being decided.

## What caused it

A node greeted its newest connections first, so an old one waited for as long as the overload lasted. Old ones also had only a seventh of the cores, even if the rest were idle.
A node that had nearly caught up still sent its phones away, while the others counted it present and refused them. Six refusals end a scan in 7 to 11 s. That fits the evidence, though we had no record of that run to prove it.
And imports kept a share of three full nodes.

## How it was fixed

A connection that has waited 15 s goes first, and old ones have all idle time. Nodes learn who serves by a roll call. Imports keep only a trickle while three full nodes are all that serve.
Six full runs then left no payment unanswered, but still missed the 300 ms: see [overdue dials](../overdue-dials.md). A drill now tells of a broken promise at once, ends its report with the evidence, and keeps that report beside the record.

## What it cost

After a stall, new members wait behind the stalled ones' orders for some seconds more. A flood drains more slowly while two nodes are away.
A node that gets hedges sends 40 more small messages a second. During an upgrade, old and new nodes divide the hosts differently, so with a node absent some hosts have no last resort.
