# Review: old disks, marks, two histories and leavers

By an independent auditor of disks, who wrote none of these fixes.

## What was attacked, and held
- The quorum of three clean nodes or all five, with a lost node as the fifth, as voter and as leader, and beside a rotten one. By reading, and by the storms on fresh seeds.
- A storm in which an absent node is excused whenever the others ask, beside one old or empty disk: 700 seeds lost nothing.
- The comparison of histories. No storm and no simulated seed raised it falsely. By reading it can shut out a deposed leader for the rest of its term,
  if a snapshot ends at an entry that a later leader committed over that one's. That was not seen, and would cost only a passing alarm.
- Three overlapping replacements, in every order of arrival. That is now a test.
- A disk copied before its welcome can be vouched for. So can one copied later in the same run, and no log contradicts either.

## What was found
- [An excuse outlived its occasion](../bugs/an-excuse-outlived-its-occasion.md). Fixed.
- [A current disk was taken for an old one](../bugs/a-current-disk-was-taken-for-an-old-one.md), in two ways. Fixed.
- [Status asked for a vouch too soon](../bugs/status-asked-for-a-vouch-too-soon.md), and refused an excuse beside a rotten ledger. Fixed.
- [The wait for a restarting leaver](../bugs/a-dead-leaver-kept-its-vote.md) could be used up beforehand. Fixed.
- [The simulation backed up a rotten node](../bugs/simulation-backed-up-a-rotten-node.md). Fixed.
- Simulated seed 3771174003000169: a founder's pin rotted, and the simulation's `rejoin` did not restore its share as the real one does. Fixed there.
- Storm seed 1000057: the storm took a disk for mended because its mark proved it, though a run on another disk had been welcomed since. It then lost two more,
  which makes three. The storms now wait for a welcome.
- [A stale mark outlives a vouch](../bugs/a-stale-mark-outlives-a-vouch.md). Open.
- With a tenth of all messages lost, five restarted nodes took 14 terms and a minute to elect a leader, in storm seed 1000497. An election among them needs
  every reply, and none is asked for twice. That is the recorded cost of the quorum, and was left as it is.

## The tests that the fixes changed
- The ports of "any four" are as strict. `...DoNotAddUpOverTime`, `...MayHaveBootedDuringAnElection...` and `...StalledByANewBoot...` were each seen to fail
  with the rule that they guard taken out. So were the test of rejections and that of the ring of marks.
- The random storms are stricter: two disks may be old. The test of time now vouches for four nodes, which bears on nothing that it checks.
- The drill's blackout demands that four say whom they wait for, and go on with the fifth or an excuse. It does not itself try a payment while they wait;
  `excuse.txtar` and the tests of consensus do.
- `spares` and `doubt` are stricter. `newhome` follows a reworded warning. `blackout` lost only what the cached mark could not do, and now expects a node
  to start without an unmounted device, which it must leave empty.
- The tests of the cached mark, and the simulation's two orderly stops, went with the cache. An orderly stop now writes nothing that a power cut does not.
- The simulation is right not to count a lost node's writes as promises: no quorum rests on what such a node remembers.

## A second reading, of this review's own changes
Nothing was found. The end of an excuse, a lost node's writes, what status suggests and [the late stamp](../bugs/a-late-stamp-hid-a-long-outage.md)
were attacked by reading, and the storms passed 400 fresh seeds. The mutant `late-stamp-hides-outage` is caught by its test.

A founder that is cut off as it settles keeps its excuse, and knows no boot by which to see a restart. But the first commit needs all the other three,
so with two old disks the third still refuses it a vote.

| Change | Verdict |
|---|---|
| A storm waits for a disk's welcome | Right: until then the disk is an old one, whatever its mark says. Disks are damaged a little less often, but the storms alone still catch `ack-before-sync`, `old-tail-committed`, `old-disk-acknowledges` and `old-disk-confirms-read` |
| The staged job in `RandomFaults` | It only adds. It catches `entries-applied-again`, so that catch no longer says anything of the random seeds |
| Seed 15149922200818260565 | The simulation's fault. It passes over only a node that itself reports rot, as its other backup does |
| Seed 3771174003000169 | The simulation's fault. The real `rejoin` restores the share, and `rejoin.txtar` fails if it does not. The simulated one is more generous, since it does not ask that the log name the lineage. The seed and 48 fresh ones pass when it does ask |
