# The region's time

> **Since this was written:** caps and recoveries [no longer have dates](review-examiner.md#the-second-round), so `Elapsed` has no part in ranking them.
> A jump [can be undone only while its alarm stands](bugs/stale-clocks-took-a-region-back-ten-days.md).

## The problem

An entry's time was the median of whichever clocks the leader had lately heard. A review showed two failures. With one node down, two fast
clocks were the median, and in a half-second outage the leader's alone was, so a valid order was refused for good as expired. And when
every clock began again in 1970, as cheap machines do after a blackout with no time server, the region followed them, and carried out an
order 60 days past its deadline. Nothing raised an alarm.

## Why the checks missed it

The simulation set clocks wrong from its first day, but judged nothing by them. Its witness took each entry's time as given, so any time
was right as long as the replicas agreed on it. The one test of the median had all five nodes up. We had reasoned that "no clock can free
or lose money", which is true, and stopped there. The simulation now holds every entry's date to what the clocks truly said, and
some runs set all of a region's clocks wrong and then right, with deadlines on either side.

## The options

| Rule | Why not |
|---|---|
| Never go back | One bad morning 400 days ahead, and every export with a deadline is refused for 400 days |
| Follow three clocks anywhere, and remember the latest date for deadlines | The same, since deadlines are all that matter |
| Follow three clocks anywhere, and remember which spans of dates have been lived through | A deadline set before 1970 came would need the old timeline, and one set after it the new. An order does not say which it means |
| Refuse any large jump | A region that was really off for a month looks just the same, and nobody may be there to tell it |
| Wait for three clocks that agree | Payments would stop for a fault that cannot lose money |
| **Go forward with three clocks, and back only to undo that** | Chosen |

The two directions are not alike. A later date may always be true. An earlier one is false if it comes before time that the region has itself
measured passing. So the stamp carries how far it has jumped, and that is how far it may come back. The rule is `consensus/clock`.

Two things the rule cannot know, and a person must say: that a jump was true, and that the date it was founded on was false. `confirm-time`
says both. It needs three clocks to bear the person out, so a slip of the hand alone sets nothing.

## Carrying it

- **The stamp is in every entry, and in the bookmark,** so it survives new leaders, snapshots, backups and blackouts by the means that were
  already there. It takes about 14 bytes where the date took 8.
- **An idle leader logs the time every ten seconds.** Otherwise a quiet region that lost its clocks would go back to its last payment.
- **Nodes tell each other how old their last stamp is.** A leader that has just restarted would otherwise lose the time it was down. The first
  design passed round one count of elapsed time and kept the highest. It was dropped on paper: when four nodes count their blackout as a jump, and
  a fifth that stayed up counts it as elapsed, the month is counted twice. So an age is taken only for the very same stamp.
- **Clients hear the leader's stamp,** and not the answering node's own, since a node that is catching up has a log in the past.
- **The first version logged no stamp at the founding** if the date was near zero, as the fake clock's is, so the first wrong clocks became the
  founding date. The tests on the fake clock found that.

Each entry also has `Elapsed`, which no wall clock moves. An invitation ends by whichever of the two comes first, since one made 400 days ahead
would otherwise last 400 days. For the same reason it keeps a cap or a recovery that was dated ahead from shutting out later ones.

## TLS

Nodes trust each other by key and never looked at dates. The Go client did, so on a machine that said 1970 the command line could not reach a
node, even to vouch for it. It cannot ask the region for the time first. A certificate that the charter's authority signed for a later date
shows only that our clock is slow, so that is now accepted. Expiry is the only thing that ends a stolen API key, so it is kept, with two
years' grace. That nearly doubles such a key's use against the command line. A node now raises an alarm when its certificate has lapsed, since
`status` no longer fails on it. Browsers judge by the phone's clock, and we cannot change that.

## What is left

An order that was dated in the false future, and never sent, is good again for 400 days once the time comes back. We could refuse deadlines in
the span that was abandoned, but after a jump of two hours that span is soon the present, and would refuse honest orders.
