# Fault tests that were changed after failing

When a fault test fails, the system is fixed and the test is left alone. If the test itself was wrong, its replacement
must be as strict, and someone who did not write it checks that. These are the checks.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Simulation: notices take the urgent lane (8bc6b7b, seed 299) | Yes. `Node.Notice` uses that lane | Yes. The same seed also showed a real fault in the leader, which was fixed |
| Simulation: a power cut keeps what was synced under an unsynced name (75ade6e, seed 2413) | Yes. The log syncs a segment before it renames it, and the old disk gave the new name an empty file | **No; mended.** See below |
| Simulation: a boat waits to be unloaded (75ade6e, seed 2054) | Yes, but not for the reason given | **No; mended.** See below |
| Storm: the allowance is granted once its purse has arrived (a92f65c) | Yes. Control may overtake exports, and then an empty purse rightly gets one top-up | Yes: the same four balances and the same cap. The order of events that it gave up is now `ledger.TestAnAllowanceThatOvertakesALoadTopsUpOnceWithinItsCap` |
| `crossing.txtar` waits for the purse likewise | Yes, for the same reason: it would hold 90 and not 80. The failing version was never committed | Yes |
| Checker, P6: a payment counts if its receipt is dated in the split (e29314d) | Yes. P6 says that payments are accepted, not how soon, and its author found some 1,900 decided in the split. That record was not kept, so this rests on the rule | **Nearly; mended.** See below |
| Load: at most 20,000 calls wait, and reads give up after 5 s (a9d5145) | No verdict changed: the drill was starving itself | Yes. A payment that is not sent is recorded as asked and never answered, which can only count against P6 and the latencies. The API itself gives a read 5 s, and a read through one named node used to get 2 |
| Storm: 1,000 calls a region at once, the rest queued, and dropped if 100 ms late (c4b8c83, seed 744462870791) | Probably: three regions stalled together, and all their traffic goes through the drill. The failure was not reproduced here | **No; mended.** See below |
| `consensus.TestALeaderStalledByANewBootMakesWay`: three random seeds became one story (2dac46a) | The seeds' stories change with the code | Stricter. The seeds still run, now under two kinds of fault, and the story fails when the fix is taken out |
| Store: a lock keeps Pebble's `MemFS.Link` from `CrashClone` | Yes. The two deadlock in the fake file system, and a real one has no such call | Yes. The power is still cut before every write, the link included |
| Pages: enrolment waits for the service worker; the map of 40 regions counts laden routes (9e98440) | Neither was a fault of the ledger's. No page can work offline before its worker is active. The version without the wait was never committed | The labels may now not overlap at all. The amount written for one peer is no longer checked |
| The run on 200 machines was repeated with one region's load offered from other machines | A missed latency, which the second run missed too. By its author's figures, not measured again here, the load itself left 1.87 s late | Yes, while the rate and the limits are the same and both runs are reported |
| The first of those runs was checked again, with its split noted from second 46 in place of 40 | The nodes' counters show links alive until between 40 and 45. See [scale.md](scale.md) | Not yet checked by anyone but its author. The record and the checker are the same, and both verdicts are kept |
| The whole network's third run had thirty small regions on one machine each (84a149b) | No: 200 machines were not to be had | No: the thirty had it easier, and the documents say so. Load, timetable, limits and the largest region's five machines are the same, and it missed again. No claim rests on it, since the fourth run had all 200 |

**The power cut.** The correction made a directory's unsynced names reach the disk all together or not at all. Before, each
had its own chance, which also gives a renamed file both its names. They have it again, now with their synced contents.

**The boats.** Forty voyages in 40 s became 20 voyages of up to 31 s each, fifteen times as long. Of 348 seeds, 346 settle in
under 10 s, so seed 2054 was worth a look. Its log was full of one amendment after another, each many times over: the storm had
rotated keys 29 times, and the harness ran a loop for each rotation, all pressing the same next amendment four times a second on a
log that could take 16 entries a second. So the harness was wrong, and the boats were not why. The workload is unchanged. The calm
now waits for those amendments within the 120 s that recovery already had, and then the money has its 40 s again, and 20 voyages.

**P6.** The receipt's date comes from the system under test, whose clocks the storm sets wrong. A fast clock could date into the
split a decision made before it. A receipt dated after its own arrival no longer counts. The change was stricter in two ways: a retry
no longer counts merely for being sent in the split, and an outage excuses less.

**The storm's callers.** P6 counted a payment as asked for when it was sent. In a region that stalls, a thousand callers are all
waiting within a second or so, and then little more is sent: a stall for the whole of a short split could have passed. A payment now
counts from when it was due. A starved drill also offers less load and still passes, so a storm is evidence only if its report
shows few payments `unanswered`.

Three tests in `internal/api` expected "not entitled" from a client that may make a second attempt, after which "unknown" is the
right answer. One failed on a busy machine. They now make one attempt, and expect the same refusal.

## Checking the mending

The mending above changed fault tests too, so a third person read it, at the final check.

| Change | As strict? |
|---|---|
| The calm has 40 s again (cec3f10) | Nearly. A voyage begun in the 40th second could last eleven more; it now ends with the limit. The wait for amendments adds no time, since it shares recovery's 120 s |
| Names reach the disk alone again (cec3f10) | Yes. It only adds states that a power cut may leave |
| P6 ignores a receipt dated after it came (a02546a) | Yes. It only takes away evidence that would have kept the promise |
| P6 counts a payment from when it was due (4551a01) | Yes. A payment sent in the split still counts as asked, and now so does one that the drill held back or dropped |
| Every eighth entry must be synced on three disks (38bc84e) | A new check, and nothing else was taken out |
| Three API tests make one attempt (3a0180d) | Stricter. The first answer must be the same refusal, and a retry can no longer hide a needless "busy" |
| The first run on 200 machines was checked again, with its split said to begin at second 46 and not 40 | Yes. The note was wrong, and the checker and the record are the same. The breaches of P4 and P5 that it quotes fall in the first three seconds of the supposed split. Those of refusals and pending come later, and look like balances holding what crossed then. With six seconds given up none is left, where a real fault would have gone on. The link counters that date the cut were not read again here |
| The second run on 200 machines | Yes: the same rates and limits, and both runs are published. It was no rerun to a pass: it missed the largest region's p99 again, and says so |

## Changed at the final check

**The calm ends the flood of amendments** (seed 2694631246001167). The cause of seed 2054 had been waited out, not removed. This
storm rotated keys 100 times, and the harness's loops went on pressing 4 copies a second each on a log that took 17 entries a second.
Every order was answered and every node was ready, but the amendments were not all in after 120 s. No promise covers that, and a
real node drops a notice that it already holds. The storm is unchanged, loops and all, and so is every limit. In the calm only the
newest loop goes on, and must still hand in every amendment.

**"Fenced" is not an id's last word** (seed 7310482029000767 and four like it). The harness sent a payment twice to a restored region.
One attempt was turned away by the fence, and the other was slow and landed after the trustees had lifted it. The API's guide says that
this refusal leaves the id free, and is no answer while another attempt is out. A different answer is now allowed only after "fenced",
and only once the fence is down.

**The storm's caps keep off the errands' certificates.** Caps were added to the storm at this check, and at once failed the story that
hands in a certificate and expects it credited: it was rightly waiting under the cap. The story is unchanged. Caps now bound the
other direction.

**The storm's supervisor stays until the read-back** (seed 984423219115). A node found the bits that the storm had flipped in its
store 45 s later, just after the last fault, and stopped as it should. Nobody was left to start it, and the checker counted a node down.
It is now restarted under the same rule as during the storm: only the node whose disk was damaged, and it must heal unaided.

### These four, checked in turn

The check read the changes and ran nothing. What was then done follows the table.

| Change | Verdict |
|---|---|
| The calm ends the flood of amendments | **A relaxation.** The loops press amendments that are not yet held, which a real node would propose too, so a log that cannot drain under repeated notices now passes. Restore the loops, and have the node merge notices that are already on their way |
| "Fenced" is not the last word | The test was wrong. Nearly as strict: it accepts any second answer, and reads the fence when the answer is heard, not at its entry |
| Caps keep off the errands | The test was wrong. No errand's certificate now meets a cap; a story of "held, then credited once" is missing |
| The supervisor stays | The test was wrong. Slightly less strict: it excuses any death of the damaged node, and should demand that its log show corruption |

The storm's two are mended. A story sends more than a cap allows, finds it held, and then credited once (e77199c). The supervisor
excuses only a damaged node whose latest run ended by saying that it is corrupt (61f3b76). It also now counts a node that dies
unprovoked *during* a fault, which it used to restart without a word.

**The storm gained amendments and drives** (d99e162). Its faults, their order for a seed, its load and its limits are as they were,
but for this:

- A rotation first restarts five nodes, and a cap may wait for the story's own, so each can put off the next fault.
- A fault that takes two nodes while a third is being replaced is recorded as an outage, which excuses P6 while it lasts.
- The story that hands in a certificate verifies it with the amended charter. It first brings the amendments to a region that
  lacks the certificate's keys, and expects the same answers as before.
- The read-back gives up on a node that has answered nothing for five seconds, where each read used to wait thirty (d20b077).
  Either way the read is then made at another node.

**The loops are back** (d3e2992), in the calm too, and the node is mended: `Replica.OfferNotice` proposes a notice only while it is neither
held nor already on its way from that node. `Node.Notice` and the simulation's trustees and boats all go through it. At the commit before
the relaxation, seed 2694631246001167 still fails. With that function added there and used in the calm alone, so that the storm and its 100
rotations are the same, it passes; used throughout, it passes too. Seed 2054, at its own commit and with the boats as they first were, fails and is cured in the same way.

**"Fenced" is judged at its entry** (101dee7). The witness applies each proposal alone, and knows the fence just before it. In the order of
the log, "fenced" is right only while the fence is up, nothing but a reconciliation is decided while it is, and an answer may change
only from "fenced", once the fence is down. Every node's answers must equal the witness's, entry by entry.

**Two mistakes in the simulation's new checks**, mended on the day that they were written. A restored region forgets a loss that it had
booked, and the check had gone on counting it (seed 1046 and six like it): it still demands the exact sum. And a witness made from a backup
read its old lines only after its first order, so it counted them against a cap set by that order (seed 3394793461000431). It now reads
them first, and counts what is delivered from what is no longer pending. A planted bug that ignores the cap is caught as before.

**A founder restored from the wrong file is now shut out** (`oldbackup.txtar`). It used to join and raise `replicas_differ`, which the
script waited for; it now waits for `restored_apart`. `node.TestAReplicaThatDiffersRaisesAnAlarmUntilItIsEmptied` takes over the first alarm.

**An order from before a restore is void** (`errand.rule` in the simulation). The rule let a "fenced" order be decided once the fence was
down. It now fails if one of an earlier generation is, and if any other is called void. A second order, signed after the restart, keeps the old story.

## Everything since b3fa14a, checked

By someone who wrote none of it, from the differences in every test, script, planted bug, and in the simulation and the drill, and
not from the notes above. Two relaxations were found, both small, and both are mended.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Simulation: the loops are back (d3e2992) | No; this undoes a relaxation | Yes. They go through `OfferNotice`, as a real node's do, and the limits are the same |
| Simulation: answers are judged at their entries (101dee7) | It was too lax | Stricter. The final books are now compared with the log's last ruling and not with what the client heard, but all that it hears must be among the rulings, and those may differ only after "fenced" |
| Simulation: orders from before a restore (f5054e1) | Yes: the promise changed, and the old rule let such an order be paid | Stricter, in both directions |
| Simulation: a rolled-back region (75e91e7) | | Yes. A halt is excused only between the rollback and its cure, and only on that region's streams. The sum after a restore is still exact, and conservation now resumes after it |
| Simulation: a new witness reads its history first (66e141f) | Yes. It counted old lines against a new cap | Yes. No limit changed, and its wishes now meet more limits |
| Simulation: a dead leaver counts as a lost disk until its successor votes (a950376) | | Yes: running leavers meet the same faults as before. It does keep the simulation from the case that needs `dismiss` |
| Storm: who may stop by itself (61f3b76); held by a cap (e77199c) | They were too lax | Stricter |
| Storm: the read-back gives a silent node 5 s (d20b077) | It was slow | Yes. A read that failed was made at another node before, too, and a node that is only slow keeps its turn |
| Storm: two nodes struck during a replacement are an outage (d99e162) | | **No; mended.** While the leaver runs, three of the old five and three of the new are left, and P6 applies. It is now an outage only if the leaver is dead |
| Storm: amendments are brought before a certificate (d99e162) | | Yes. It brings them only to a region that lacks the keys, which could not verify it, and expects the same answers |
| Storm: amendments put faults off (d99e162) | | Each fault is as it was, but there are fewer. Seed 760124706486 had 85 on nodes and disks beside its 15 amendments. `faults` now counts amendments and drives too, and is not comparable with earlier figures |
| Checker: `moved_in` was read as an import (1a32f9c) | No, and nobody listed the change | **No; mended.** The load has no purses, so an ordinary import under that name would have passed |
| `oldbackup.txtar` (f9adb42) | Yes: a founder from the wrong file is now shut out | Yes. A test of real nodes has the old alarm, and its ending |
| `disaster.txtar`: an early reconciliation is refused when submitted, not when drafted | Yes: that check moved into the ledger | Stricter |
| `blackout.txtar` rehearses (8a1ad4c) | Yes: its marks were on the data's device, which a node now refuses | Yes. Rehearsal changes nothing about marks but that refusal, which the script now demands too |
| The cap on a link makes up 250 ms (392b565) | No test changed | The old test starts with nothing saved up, and so cannot see the burst. A new one bounds it |
| `consensus/random_test.go` | Only rearranged | Yes. The draws and limits are the same, and nobody is spared or dismissed except in the new tests |
| Four planted bugs, refreshed for slices that are verified ahead | | Yes. Each is the same fault at its new line. `refusal-forgotten` now also skips comparing a cancel's root, which the test that must catch it never meets |

Storm seed 760124706486, which broke `drives` before a9d8573, was run again at full size at 4c210b6. It kept every promise, with 313,644 payments
acknowledged and 65 sound drives. Timing is not replayed, so the regression test is the better evidence.

**Added to the storm at this check:** each story's accounts and purses are summed once all has settled, no node may then raise an alarm, and
the product's own audits must pass. All three failed when faults were planted for them.

**`make fuzz` failed twice with no finding**, on a busy machine: "context deadline exceeded", as each fuzzer's 20 s ended, with no input.
Go's coordinator compares its deadline with a context that may not have been cancelled yet ([issue 75804](https://go.dev/issue/75804)). A real error replaces that one.
The script now passes that bare message alone, and the times and targets are the same. This change and the storm's above are by their checker, and so
want a second reader.

## The checker's own changes, checked

By someone who wrote none of them, from the differences. One was a relaxation, and is mended.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Storm: an outage only if the leaver is dead; `moved_in` is no import (6fee6c2) | They were too lax | Stricter. Each only takes an excuse away, and no draw, limit or load changed |
| Storm: the stories' sums, the alarms and the audits (6fee6c2) | New checks | Stricter. They come after the read-back and take nothing out. One is looser than it looks: see below |
| Storm: the stories are counted side by side (5a41e67) | It was slow | Yes. Every story is still counted once, against the same sum and within the same time, and a read that fails is still a breach |
| `make fuzz` passes Go's bare "context deadline exceeded" (e9d7705) | Yes. The race is there in Go 1.26.8 | **No; mended.** See below |

**The fuzzers.** A real error does not always replace Go's. If time ends while a failing input is being minimized, and the race strikes,
Go saves the input but reports only the deadline. With the race forced by an overlay on `internal/fuzz`, and a fuzzer made to fail, the script
passed. It now also looks for Go's line about minimizing a failing input: that fuzzer fails, and a sound one passes. The mending is one
pattern (7f22c37). A second reader agrees that it matches all that the old one did, and so can only fail more.

**The audit** is run up to four times while it gives no verdict, because a node may find its planted damage as it makes the backup. A backup
whose rows do not add up to its digest gives no verdict either. So the storm fails if every attempt meets such a backup, but could forgive one
replica's, and a storm that passes does not say how many attempts it took.

It is now repeated only if a region was busy, or if a backup was cut short and a node has stopped, which the supervisor must then excuse.
The report gives `audit_attempts`. With a bug planted so that the first backup made lacks one row, `drill storm --scale 0.05 --for 15s --seed 7`
passed under the old rule, and breaks `audits` under the new. The product had the same weakness: `audit --deep` dropped its findings if
a later region's backup failed. It now prints them, and a storm never asks twice for a verdict. A second reader's verdict is below.

## Everything since 698d948, checked

By someone who wrote none of it, from the differences in every test, script, fuzzer's corpus, and in the simulation and the drill.
None was a relaxation.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Storm: the audit is repeated only after a fault (a782ef0) | It was too lax | Stricter. It is repeated in some of the cases that it was before and in no others, and no more often. A node that has stopped is still judged by the supervisor |
| Three stories of a replacement share their opening (8761183) | Only rearranged | Yes. The same three steps, with the nodes in the same places, and the same seeds |
| Simulation: a node can turn slow (5e22aa8) | A new fault | Yes. No limit changed, and a node that is not slow draws its times as before. Each other fault is drawn a little less often, and every seed tells a new story. That matters for the swamped leader, which only the `sore` seeds guard: with its cure taken out, they still fail |
| Transport: the bound on a peer's queue (51d6d7f) | No; what it looks into changed | Yes. The same messages and the same bound, summed over the pages themselves and not read from the queue's own count |
| `TestReadsDoNotMultiplyWhatAReturningNodeIsSent` moved beside the arrears (8c7949e) | Not a line changed | Yes. Rationing could have hidden its bug, but with that put back the node is sent 8,644 entries, and 800 are allowed |
| `TestHeavyControlRecordsAreWeighedIntoBites` has half the exports (06a6383) | A bite is half what it was | Yes. It expects the same bites |
| Four inputs of the fuzzer of messages (227f213) | The envelope grew by two fields | Yes. Two zero bytes are put in for them |
| `crossing.txtar`, `disaster.txtar`, `TestImportsOverACapWaitVisibly`, the simulation's list of events | Lines added | Stricter |
| Drill: `--slow-leader` (4166b83); `limbo` shares its cancels with `ebb` (2386e69) | | Yes. Without the flag nothing differs, and the draws are the same |
| `TestAReplicaThatDiffersRaisesAnAlarmUntilItIsEmptied` waits for its node to know the payer | Yes. It failed once on a busy machine, waiting for an alarm. A node that is stopped before it has applied the opening rejects the planted payment, and so does not differ: that happened in 3 of 155 crowded runs | Stricter. It waits only before the fault is planted, expects the same alarm, and now also fails if nothing was planted |

One later change was a relaxation. In 02d87d7 `TestABusyLeaderRationsArrears` was given slow disks, though it still passed without them.
It then no longer failed when the share was doubled, as it had. Its first setting is back, unchanged, and slow rounds in large batches
are a second case. Together they fail with no rationing, with twice or a third of the share, if every round counts as quick, and if a quick round earns without limit.
That repair, 28d8c4e, was read in turn by the author of the relaxation: its first case is the old test, and the second only adds.

## Everything since 8018991, checked

By someone who wrote none of it, from the differences in every test and script, and in the drills' proxy. None was a relaxation.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `TestRelaysAreFewAndOnlyThoseBetterPlaced` expects other relays (c960ec5) | Yes. It demanded that a choice stand against a peer six hops better placed, which is the rule that let cargo circle | It still fails if no choice stands, if every choice does, or if a third copy is made. But a margin of two hops, or of five, passed too. It now pins the margin to the second (e19d7a9), with added lines only |
| The proxy accepts again after an error (1efc7a6) | Yes. A dead proxy was a cut that no record showed and no healing undid, so the checker's "once all is delivered" never came | Yes. No load, limit, seed or check changed, and a cut still swallows every byte. It does take away the accident that exposed a real fault: see below |
| Two tests of the client's delays pass a `choice` to `report` (cfe9ba0) | Only its signature changed | Yes |
| `TestSigningDoesNotCostHandshakes` shares its loop with a new test (e775d5e) | Only rearranged | Yes. The same 200 checkpoints, and the same bound |
| `runbook.txtar`, `TestRepeatsGoAtThePaceOfTheirAnswers` | Lines added | Stricter |

With the proxy mended, no drill has a leader that keeps its log's connections and can make no new ones. The new test of the handover takes the keys from
all five nodes, so it cannot show that handing over helps. At e19d7a9 we therefore made that fault alone, on a leader with a live link, in a test that takes too long to keep.
With its new connections refused, the exports were credited after 61 s; with them left unanswered, after 65 s. Each time another node had taken the lead.

## Everything from 59ff19d to 967659a, checked

By someone who wrote none of it, from the differences in the simulation, the drill and its checker, the planted bugs, the scripts, and the tests
of consensus, nodes, the store, the ledger, couriers, the API and the client. Six changes relaxed a test further than the product required. They are undone.

| Relaxation | What was found | Now |
|---|---|---|
| `TestReadsDoNotMultiplyWhatAReturningNodeIsSent` counted only the missed entries | The limit still read 800, but four copies had come to 805 or more, and now came to exactly 800. The old test failed on 7 of 24 seeds at 59ff19d, and on 9 at 967659a | The old test is back, and the system is fixed: a returning node is probed once a heartbeat, not twice. No seed of the 24 sends more than 605 |
| `paying.txtar` asked `resend` until nothing was in doubt | Nobody had listed it. The first asking settles what is in doubt, so the check could hardly fail | It waits for its four payers to exit, and asks once |
| Simulation: no clock jumped before a region's first entry | Only three wrong clocks need an operator | Two may be wrong. 32 runs that forced it passed |
| Simulation: no node was replaced before its region's first order | Only a founder that dies stops a founding | A living one may be replaced. 28 runs that forced it passed |
| Simulation: a node that had lost data held off further faults until it had a new welcome | That shields a node that calls itself clean too early. Only a stale mark calls for it | Other nodes are taken at their word again |
| Simulation: any copy of a machine that had been meddled with might be refused | A damaged pin was enough, and the operator then emptied a sound disk without complaint | Being foreign follows the data. To refuse its own disk under a sound pin fails the run |

The rest stand.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `TestABusyLeaderRationsArrears/in_slow_rounds` | Yes. Its limit was below what the design allows, and 4 of 24 seeds broke it at 59ff19d | It fails with no rationing, with twice or a third of the share, if every round counts as quick, and if two batches are saved up. Its second look is now held to the share plus one piece, which catches a share of 3.5. Pieces that add up are caught by neither the old test nor this one |
| `TestALeaderThatCannotReadItsLog…` removes the whole log | Yes. The entries that it needs have moved from the second segment to the third | Yes. It fails if the error is dropped |
| The tests of handovers | The feature is gone | Their successors fail if old keys certify exports or control records past the limit, if the limit is off by one, or if it binds only the epoch before. One thing is no longer pinned: the root at exactly the last size. The threat model allows it, and smaller sizes never were pinned |
| `TestACapturedRegionIsBoundedByItsCap` gave way to the adversary | No | Yes. The adversary fails if earlier inflow is not counted against the cap |
| The storm waits for `store_damaged` to clear | A node now keeps a damaged store until the region can spare it | Yes, by reading. An alarm that stands still fails, and the time for taking stock is unchanged |
| Simulation: at most two stray spares during a replacement; a failed sync stops a node; no pin is damaged during a founding | New faults, within what the runbook says | Nothing that was demanded before is excused |
| Simulation: a correction may debit a frozen account, and a cap passes the fence | The ledger at 59ff19d allowed the first, and the second is a new rule | Yes |
| The checker, `flood --failover`, restores `--without` a node, the other scripts | | As strict or stricter, by reading |

### Two replacements, and the wrong leaver

Seed 2460665490000466 at 3929a5a did not recover. Node 5 was dead and node 4 alive, and both were being replaced. The first successor took the vote of
node 4, because a leaver that was merely behind ranked with a dead one, and the lower number went first. Two disks were then lost in the second change,
and only `dismiss` could help. That is within the promise, but the region had thrown away a living voter to get there. Now the leaver that has been silent
longest goes first, and with that alone the seed passes. No leader can always tell which of two silent nodes will return, so the simulated operator also
dismisses, as the runbook says: only when `status` offers it, two replacements overlap, and the node died before its successor was hired.
With that alone the seed passes too. The test of a late successor missed it because both its leavers are dead.

Seed 117 at 2b12fe9 was the simulation's fault. After a restore it took two disks and a third node's mark, and sent no operator to vouch. It now does, on the same terms as in the calm.

### Replicas that seemed to differ behind a fence

Seeds 1063, 1027, 1149 and 10070166857649892599 failed on a tree that was never merged, and we reproduced all four. The replicas agreed, word for word, and the
fence's number had no part in it. An act left a cap's order in flight, which reached the restored region before its restart. The error for that names the fence,
so each replica makes its own value of it, and the witness compared errors by identity. With the act ending as it does now, all four pass on that tree.
The comparison was as old as 59ff19d and could have raised the same false alarm again, so it now goes by the words.

Two of 371 fresh seeds then failed, 1037054832000248 and 1037054832000258 at 4e881af. The act that spends a gift abroad waited for an order that
its signer could not give: the account was missing from the backup in one, and was not that member's in the other. Since a119809 it picks a member whom the region knows, which covers both.

The dismissal, the vouching after a restore and the comparison of errors were changed by whoever made this check. Another read them, below.

## Everything from 967659a to 593048e, checked

By someone who wrote none of it, from the differences in the simulation, the drill's checker, the tests of consensus and, since 69beabb, the
adversary, the drill and the scripts. Nothing was run. Five changes excuse more than they had to, and all five stood at 593048e.

| Relaxation | What now passes | The smallest way back |
|---|---|---|
| Simulation: a forgotten purse's number and the reopened purse share one debt (1b7fd0f) | The ledger's change forced a new rule, and it is stricter in that the treasury may not pay for that number. But a credit to the number may go to the purse or the treasury, where the ledger has one right answer: the purse, if it had paid that peer | Move a debt to the purse peer by peer, by that rule, and do not merge the sums |
| Simulation: an operator vouches in `haunt` (ac2b704) | Seed 117 needed it, having lost two disks and a third node's mark. But the operator comes whenever two disks are lost, and three nodes with sound marks are promised to need nobody | Come only if one of the three has no mark to trust |
| The outside check of promises lets each node pass one order over its budget | It failed at a node that had been paused. The document was changed (e43b578) and the node was not. The document excuses a node that is behind; the check excuses all five, and does not judge the answers that come before the first `over_budget`. Its pause of a follower is a harder case | Excuse only a node that is seen to be behind, and fail on any other answer |
| With `--phones`, no read in `overload` must be answered (df2eefd) | No older run is judged differently. But the mark covers the usual load that follows the crush, whose reads are judged without `--phones` | Mark the crush and the search for the peak alone |
| `flood --hostile --for` ends the attacks on time (42a9916) | They used to last until the flood had drained as well, so an attack that stops imports can now be waited out. It was not listed. No test uses `--for` with attacks, and without it nothing differs | Wait for the drain before the attacks stop |

Three have since been undone in the way given, and a further reader confirmed that: the purse's debts, the reads in `overload`, and the attacks' end.
**Two are still to do.** The vouching in `haunt` is narrowed, but its condition is nearly always true: it should look only at nodes that have their data, and
at whether their marks can be trusted now. And a node that is behind still lets an order past its budget.

The vouching has since been made so: the simulation follows each node's mark through the faults. Its operator also [no longer dismisses](last-seeds.md#the-wrong-leaver-again).

The rest stand.

| Change | Verdict |
|---|---|
| Simulation: the operator dismisses (ac2b704) | Looser than before, but the test demanded more than the promise, which has allowed `dismiss` since dfab766. Its terms are narrower than the runbook's. The simulation no longer catches the wrong choice of leaver; `TestTheFirstSuccessorTakesTheVoteOfTheLeaverThatIsDead` and a planted bug are there for that |
| Simulation: errors are compared by their words (a648390) | As strict. Receipts and replays are compared as before. A wrapped "fenced" is now held to the same rules as a bare one, and so also fails if the fence is down |
| Simulation: a new node is told its lineage; four spares may face it | Forced by `init join`, and stricter in the spares |
| Caps, thaws and recoveries name the order that they replace: the simulation, the adversary, the storm's errand, and the officers under the registrar's attack | Forced by the new orders. Each honest order must still be accepted, and a thaw that names no freeze must be refused. The audit's test excuses two fields fewer |
| An order at a purse in doubt, and a closed stream's certificate | Forced, and stricter: the order must leave no trace, and the certificate is declined |
| The adversary verifies slices as a node does | As strict. The ledger still meets void keys |
| The adversary's meter allows a halt its copy of the evidence | Fair, but wide: any entry may write as much as it reopened, up to one slice. That cannot grow with history |
| A feed that a phone left is held only to the line that it owed | As strict. Only `--phones` marks one, and its tills that stay to the end owe every line |
| The gift is spent by the oldest member; rough replacements, reused indexes, a thief's refunds, sharper sweeps and statements | As strict. Acts were added or changed, and no limit was |
| `doubt.txtar` names its account; three scripts wait for the deep audit; four new fields of a correction are not judged in the audit's story | Forced by the commands and the format. No earlier demand is gone |

## After 593048e

The simulated operator's `rejoin` now looks at the store as well as the log, as the real command does. Another reader found it as strict. The comparison of the drill's
till with Chromium failed once on a busy machine, with two checks for a new worker against one. Two attempts to leave a late check out of the count were each
found to be looser, and were withdrawn. As the second reader proposed, it now waits for the earlier page's check, and counts everything.

## Everything from e59a708 to 9138328, checked

By someone who wrote none of it, from the differences in every test, script and planted bug, and in the simulation and the drill. The drill's checker did not change.
One change left the tests weaker, and it is mended: the new HTTP server (6e94012).

| Relaxation | What was found | Now |
|---|---|---|
| `TestBodiesThatNeverComeCannotShutMembersOut` sent the start of each body | Heads with no body at all were no longer tried | Both are (f2e2a2a), and the first overfills the room for connections |
| The hoarders speak only HTTP/2, as they always did | But a node now gives everyone else HTTP/1.1, by other code, and nothing left an answer unread there | A test and a planted bug (f2e2a2a). The hostile drill's hoarders still use HTTP/2 alone |
| The table of odd requests moved to `httpd` | It lost a bad host, a bad name and a folded length | They are back (f2e2a2a) |
| `FuzzAPaymentIsCutWhereNetHTTPWouldCutIt` went with its parser | Another parser took that one's place, and nothing fuzzed it | `FuzzRequestsAreCutWhereNetHTTPWouldCutThem`. 830,000 inputs found no request cut elsewhere. fasthttp takes `Transfer-Encoding: identity`, which net/http refuses, and then reads no further request |

The rest stand.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Simulation: the forger waits for a later statement (2d845ec, seed 1319568013000026) | Yes. The promise and the threat model, both older than the failure, begin when that statement has come | Yes. The forgery is still tried in every such run, and the wait is bounded and can fail. With the limit on old keys made one epoch late, 51 of 179 seeds fail |
| Simulation: the operator vouches only for want of a sound mark (2cc01d5) | It excused too much | Stricter. In 97 restores the old rule would have sent for him every time, and the new one does in 61, never where the old would not. But only 2 of the 97 had lost two disks, so that he mattered |
| Simulation: nobody dismisses (8769f9a); a storm of messages fails the run (4e5873f); crowds (aaa64f2) | | Stricter. The first takes away help, and the others add a way to fail. Only strangers' jobs can be shed |
| Simulation: a forgotten purse's debts are merged again (b8f9958) | Forced: the ledger now gives the purse all that was paid to its number | Yes. The sum must still be exact, and is now the purse's alone |
| The audit's test passes over `Relayed` (ce9b1dd) | Yes. It went on with an order that could not be made | Nothing that was judged is excused. But no payment in the story has a deadline, so the mark is never judged. Neither the ledger nor the audit has a rule about it |
| Pacing (db6ce6b): the test of the adaptive window is gone, and the seeds choose a window in place of a delay | The mechanism is gone | Yes. Windows of 2 and 8 are still drawn, the floods are as long, and the simulated processors add a fault |
| The tests of a gate's limit for a key, of a full queue, and the planted bug `fair-reads-wait-in-a-slot` (6e94012) | Those mechanisms are gone, and the API's guide no longer promises them | The limit on requests bounds the queues, and has its tests. So has a key's limit on feeds |
| The comparison with Chromium no longer waits for a check of the worker; a sale takes four round trips and not five (bc7ca12, c35789b) | The pages no longer make those requests | Yes. Whatever Chromium sends while the screen is open is still counted |
| With `--phones` the read-back has ten minutes, and a flood gives up after ten (94b7164) | | Yes. A read-back that runs out of time is an incident, and a flood that gives up reports that it never drained |
| A full region's refund is set up through a second account (8d15829); drafts name digests (f1e73d9); older formats (16f33b8) | Forced by the new rules | The same demands, or more |

**The sound store that was called corrupt** (c65b4b5). With the fix taken out, a disk that goes just before it is measured, or before a table is made, gives exactly
`the store is corrupt: no such file or directory`, and the real test's last step does unmount a running node's disk. So the explanation fits, and the test was left alone.
The failed run's own log was not kept, so which line failed rests on its author's word.

## Volumes, the id index, pulled copies and the failure detector, checked

By someone who wrote none of it, from the authors' notes and from what each commit took out of a test or a script. Four tests had
become weaker. One of those was in nobody's notes.

| Relaxation | What was found | Now |
|---|---|---|
| `harbour.txtar` (ff87e8c) | A new story was saved under the old one's name. That took away the only script of lost, rotting, unmounted and unwritable drives, which the list of promises still cited | It is back, word for word, and passes. The new story is `oneport.txtar` |
| `TestDamagedFileIsCalledCorruptOrChangesNoAnswer` (7a2741c) | "Out of reach" is right for a closed volume that was removed, but it was accepted for any removed file | Only for a closed volume |
| `TestASnapshotCutBetweenChunksDoesNotLookWhole` went with the pushed snapshot (625abe3) | The test named in its place flips bits, and cuts nothing short | `TestACopyWithAnyOneReplyCutShortIsWholeOrRefused` |
| `TestClosingVolumesChangesNoLineOfHistory` lost its final heal (7a2741c) | It was wrong to demand the same order of events, since a new cap leaves what waits in a closed volume to a later entry. But nothing then asked that the books settle | They must settle, with the supply whole |

The rest stand.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| The tests of spilled ids, twins and sheets are gone (29297e8, 7a2741c) | Those mechanisms are gone | Stricter. A real store restarts, with no closed volume, and the index meets a power cut before every write |
| The audit's forgetful books hide two more things (29297e8) | Yes. The ledger was no longer fooled, so there was no wrong to find | Yes. The same findings are demanded |
| The index's rot is a sector and not a block; 11,500 reads in place of 11,000 (0edc5df) | Blocks became a quarter of the size | The damage is harder. The bound is on cost, and is 5% looser |
| Rot moved to a volume, and back to a row (7a2741c, 625abe3) | Forced, each time | Yes, and rot in a volume has its own test. The leader now meets its rot before the emptied node returns, and not while that is served |
| Simulation: only a real table makes a store corrupt (625abe3, seed 436) | Yes. No start reads the parts of a copy | Yes. If it finds only parts it now does no damage, which `TestAPartThatHasRottedSinceItCameIsFetchedAgain` does instead |
| A bad second of 100 ms syncs must keep the lead: now 150 ms of those, or 900 ms of 12 (0915da6) | The promise changed, and the old case is one that must now hand over | Weaker by design. The README says what needless elections cost |
| The next in turn stutters 150 ms after the leader, not 1,000 (0915da6) | Yes. It was by then the leader | Yes. It failed again after the change, and the system was mended |
| A stuck leader is given a second's patience (0915da6) | Yes. It would be replaced before the moment that the test is about | Yes |
| An unsigned leader takes its handicap in the call that is due, and hands over afterwards (0915da6) | Forced | Nearly. A chance election would satisfy the second half, but `TestALeaderMakesWayOnlyForAFitNodeWithALesserHandicap` leaves nothing to chance |
| Regions within one process have a second's patience (0915da6) | | As they were. So the tests of `node` and `api` never meet the quick detector; real processes and `consensus` do |
| Three nodes restart after a sudden cut only with `mark_every_write` (5249942) | No: the promise was narrowed, and says so | The old story runs under that setting, and the simulation has a stricter check |
| A third region's parcel is relayed, not misaddressed (ff87e8c) | The rule changed | Yes. The counts are still exact |
| The pressed follower's members take 1 core, not 0.8 (7551a82) | Yes. The smaller headroom would take 533 entries a second to fill, and the fake region makes 500 | Yes. The tolerance is the same |
| The compared phone can reach only its tap (f7f3901); Close is pressed once the receipt shows (0131cac); a scan that times out is made again (2c5bae9) | Yes. Each raced with something that it was not about | Yes. The last counts bytes, and still fails if no scan is answered |
| The audit passes over a read-only limited key; the simulation's limited key pays once it is accepted (72fd554) | Yes. Neither order could be made | Yes |
| An old browser works, where it was told that it could not (98284c6); backups are directories (33259a7); a node is kept from fetching its volumes back (9f09f94) | Forced | The same demands, or more |

**Two reads that nobody answered** (`storm --scale 0.3`, seed 774980688293, at 3a8ee43). The storm ran at idle priority on a machine with a load of 120,
and broke the promise about reads. It then passed on free cores, which shows nothing. The record shows more:

- Both reads began at 53.274 s past the minute, had five seconds, and came back at 60.253. No node can hold a call past its own deadline.
- Ten other reads, begun within 45 ms of them, came back within the same 10 ms. Seven were to *another region*, and all had been answered.
- The region answered the other 395 reads that were sent to it in those five seconds, and elected nobody.

So one thread of the drill was off its processor, with those calls, and the test was wrong to count that time as time in which a read was tried.
The storm now makes a read once more if it comes back unanswered over a second after its own deadline, and judges both tries as one read.
A drill that keeps its deadlines judges exactly as before. One that does not could now miss a single real silence of five seconds, which its record could
not have told from its own. Its check follows.

## The last five, checked

By someone who wrote none of them, from their differences. None of the failures was reproduced. Three changes left the tests weaker, and they are mended as the end of this section says.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Storm: a read that the drill slept through is made once more (9687d97) | Probably. Calls to another region were held up with those two, which points at the drill. The cause is not proved | **No.** Coming back late does not show that the read went untried. Five seconds of real silence pass if the drill is then a second late and the next try is answered. The report does not count second tries, so a pass cannot show that it needed none |
| API: four tests at a time, and a bare request is made again while it is `unavailable` (2848c6b) | Yes. A starved node may rightly say so, and no test was about sharing a process with thirty regions | The four at a time are. **The retry is not.** It never asks whether the node was behind, so a fit node may now be needlessly `unavailable` for two minutes, at any bare request or for the batch's sound order. And the dismissed operator, who asked without pause while the node caught up, now rests 10 ms after each refusal and could miss a brief opening. That test still caught its planted bug, three times of three |
| Pages: six tests at a time, and the wiretap asks again after a 503 (102b46a) | Yes. A page rightly leaves such a node for a door that no tap hears | The six at a time are. **The retry is not, quite.** What a page sends is counted as before, but a needless 503 from a fit node used to fail "a payment takes two requests", and is now hidden |
| A relay's hold must empty only once it has its destination's statement (fd4fca8) | Yes. Receipts are in one leader's memory, and no promise says that they outlast it. Which loss struck the failed run is not proved | Yes. Every demand stays, and the statement must come. Letting go at a receipt alone was tried only when the statement was late, and now always is, though by a direct call and not over a link |
| `salvage.txtar` and `disaster.txtar` (33259a7) | Forced: a backup is a directory | Yes. `diff -r` compares every byte, and sees added files too. The same file is refused and left untouched. The flipped bit is in the state, and `TestADamagedFileIsNamedAndTheNextBackupBringsItAgain` cuts short the files beside it |

The storm again judges a read by its one try, and leaves a starved run to say that it was starved. The two retries are made only
while the node itself says that it is not ready, and the dismissed operator does not rest. Nobody else has checked this mending.

**A till's day is 300 lines at most (0273014).** This changed the drill's load after a flood on an aged region had broken the promise about reads. The drill was wrong to date
three months of payments today. On a young region a till opens with about twenty lines, and nothing changes. On an aged one the load is **lighter** than the run that failed, and
nothing replaces that run. So its failure stands: thousands of tills that reread long days at once, beside a flood, [cost phones their payments](scale.md#phones-on-slow-machines).

## The correctness round

The verdicts on its changed tests are in the [reviews](README.md#reviews). Two more were read by someone who had not changed them:

- **The simulation lets an order that a purse's doubt turned away be answered otherwise later** (seeds 3981485690000068 and 3034877621000652). That answer is "not now" and
  uses up no id, so the old rule demanded what nothing promises. An order that was decided must still get the same answer for ever. As strict.
- **`client/trust_test.go`** calls its node through a function, and its certificate has one more name. The cases and assertions are the same.

These failed once each, at a load average of about 160 on 32 cores, and were left as they are:

- `whose_account.txtar` wanted "not now" and got "unknown". An attempt had gone unanswered, so the command was right. Some twenty lines of the scripts assume that none does.
- Under the race detector, with four packages and a whole other run of the tests at once, nine tests of `courier` ran out of patience, some before their nodes had elected a leader.
  `node.TestInACrowdWithForgersEachOrderGetsItsOwnAnswer` was told "busy". None saw a wrong answer.

Twenty tests from before the round no longer exist under their names. Those not dealt with above were matched to their successors by name and subject, and not assertion by assertion:

| Gone | Now guarded by |
|---|---|
| `TestANodeSpeaksHTTP2`, `TestAnHTTP1ConnectionBringsEitherPaymentsOrTheRest` | `client.TestAClientBeginsOnHTTP2AndMovesToHTTP1OnceItIsBusy`. There is no longer a lane for payments alone |
| `TestARequestIsAnsweredAlikeWhateverItsConnectionBroughtBefore` | `httpd.TestARequestMeansWhatItDoesToNetHTTPWhateverCameBefore` |
| `TestHeadsThatAllDifferAreNotAllKept` | It went with the cache of heads. `httpd.TestTinyFieldsLeaveNoMemoryBehind` bounds what heads leave |
| `TestAFullQueueDropsTheLastRequestOfWhoeverHasMost`, `TestOneKeyCannotFillAGateAndItsQueueIsBounded` | `api.TestAMembersReadIsAnsweredThoughOthersHaveFilledTheQueue`, `schedule.TestABurstWaitsButOverloadIsShedQuickly` |
| `TestABusyNodeSendsAPhoneFromDoorToDoorAndItStaysAtTheOneThatAnswers` | `phone.TestAPhoneLeavesANodeThatStaysBusyForAnotherAndStaysThere` |
| `TestARestartWithoutARestoreVoidsNoOrder` | `ledger.TestARestartOfBooksThatForgotNothingVoidsNoOrder` |
| `TestAnEmptiedNodeRejoinsFromAStreamedSnapshot` | `consensus.TestAnEmptiedNodeRejoinsFromASnapshot` |
| `TestDataInTheFirstFormatIsRefusedAndLeftUntouched` | `node.TestDataInAnOlderFormatIsRefusedAndLeftUntouched` |
| `TestEveryIDIsSpilledWithinTheStretchThatARestartPlays` | `idindex.TestPowerCutBeforeAnyWriteLosesNoCommittedKey` |
| `TestOrdersWhoseIDsHashAlikeKeepTheirOwnReceipts` | An id's hash now has 96 bits and a secret salt, so two are taken never to be alike. `idindex.TestKeysThatCrowdOneBlockAreAllFoundInFewReads` has those that are nearly so |
| `TestSheetsAndTheTapeSinceTheirRoundGiveEveryChain` | `store.TestARestartFindsEveryChainWithNoClosedVolumeOnTheDisk` |
| `TestWatcherWakesWhenItsAccountIsPostedTo` | `store.TestAWatchIsGivenJustWhatTheHistoryGainsAfterItsView` |
| `TestTheBulkWindowFollowsWhatEntriesCost` | `consensus.TestBulkLeavesTheMostPressedFollowerItsHeadroomWhateverAnEntryCosts` |

### The second session

- **`theft.txtar`** failed in a full run: it asked for corrections before cargo under the new keys had come, and `corrections` rightly said "not final", which it had just learnt to say.
  The script now waits for that cargo, as the runbook does. Every later line is the same.
- **`TestAPhoneLeavesANodeThatStaysBusyForAnotherAndStaysThere`** lists a phone's requests exactly. Its order now bears a pass, as the wallet's does.
- **`api.TestAHostWithManyConnectionsCannotEvictAnotherHostsBusiest`** saw no eviction once, under the race detector at a load average of 130. Its requests only just filled a node, and
  only if none timed out, which is the likely cause. The test is unchanged. Since 32d3db4 a node is full at about 10,000 of its 16,384.
- **`courier.TestBadCargoIsCountedAndTheGoodBehindItIsTaken`** failed in a full run of 96967a5, after 37 s: its unload was answered "unknown". No answer was wrong. It ran beside the
  tests of `consensus`, which had just been made to run side by side and so filled every core. That it was starved is inferred, and was not reproduced. The test is unchanged, and
  `make test` now runs `consensus` alone.

### The second session's last changes, checked

By someone who wrote none of them, from their differences. Commits that only added tests, or only took off a mark of expected failure, are left out.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `make test` runs `consensus` alone (a61b33c8) | Yes, but this did not mend it. It took away the load under which a test had failed, and left [the cause](bugs/tests-took-an-election-for-a-fault.md) | Yes. The two lists are the old one, with the same flags |
| Seven more tests of `consensus` run side by side (0e77aca5) | Nothing had failed | Yes. They have the same seeds and a fake clock, and share only what they read. Those with real runners still run alone, and first |
| The phone's order bears `?pass` (a67352d7) | Forced: the wallet's does | Yes. The list is still exact, and now fails if the pass is left off |
| The adversary's judge excuses a purse or an allowance that a restored home has forgotten (9321afb7, 807db13f) | It came with a new role | Yes. No older role has a burnt region. The second commit narrows the excuse to what the backup lacked |
| The adversary forgives a purse's debt, with money issued for it (807db13f, e2a8b516) | Yes. The next load rightly repays the debt | Yes, and no trip is skipped now. **But the seed that is kept for it no longer leaves a debt**, nor do the other four, so only a soak runs that code |
| The simulated operator uses every region's confirmations once a purse is in debt (0e126aa2) | Yes. A debt is judged on all of its region's trade | Nearly. No verdict of the judge's changed, but a plan from only some confirmations is no longer simulated beside a debt |
| The adversary no longer allows a load to be sent again, and the store's attack by debts is gone (7cebb877) | Forced: that record was removed | Stricter. The tests that went, `audit/reloads_test.go` among them, were not read |
| The audit's test of fields passes over `Stops.MustRecover` (d59bb721), and no longer over `Stops.Peer` (563c4ef4) | The first is a new field, with no effect on an account of one key | Yes, and the second is stricter. No test doctors the new field where it has an effect |
| The longest reconciliation is made of credits that each write three lines (ef5cec65) | Forced: the longest had changed | Yes. It still has the most corrections that an order can, and demands no findings |
| A ledger older than the trail cannot be compared, where it was an error (d872ebde); its node first finds no room to save it (c747eb7e) | Forced: the node now comes back by itself | Yes. The bound is still tried at 255 and 256 terms, and the node's test only gained demands |
| The tests of short certificates and their renewal are gone (de74197f) | They went with the feature | Yes. The client's test of trust came back, and one of two years was added |
| A signer's words are compared without the digest (4f94723b) | Yes. The digest changes with every field, so it could not fail | Stricter |
| A long handshake message is sealed under either cipher (3edcff3a) | It used to skip | Stricter |
| `TestASaleIsPaidAgainOnceItsRefundHasComeBack` is renamed (8d556aea) | Its name said the opposite of its demand | The same |
| Helpers were split out, or given a parameter (2d010cf8, ecb8e301, cea6240f, 18c4475d, 7bc3c278, 4b6e4df8) | | The same cases and demands, and some more |
| The outside check waits a second or three before it asks for a fence's number (e80804ba) | Yes. The number comes just after the nodes are ready | Yes, though a wait for the number itself would be surer. The earlier changes to `check/` have [their own review](outside-check.md) |

### Tests that failed on a starved machine

- **Calls that an election may put off** go through `nodetest.Patient`, in `courier`, `drive` and `node`: see [the bug](bugs/tests-took-an-election-for-a-fault.md). No assertion changed.
  What it gives up is a needless "busy" that comes only after a second, and does not come again.
- **Tests that name the leader wait for one, and two that pay in batches read the answers**: see [the bug](bugs/tests-assumed-a-leader-and-ignored-answers.md).
- **`api.TestAHostWithManyConnectionsCannotEvictAnotherHostsBusiest`** fills a smaller room: see [the bug](bugs/a-test-had-one-minute-to-fill-a-node.md).
- **`consensus.TestProposalsResumeSoonAfterTheLeaderFails`** tells its five stories side by side, on the same seeds, and the 41 longest tests there that ran alone on the fake clock now run with the rest.
  `make test` runs the same packages with the same flags, longest first.

### The tests that failed on a starved machine, checked

By someone who wrote none of them.

| Change | As strict? |
|---|---|
| `nodetest.Patient` and its uses | Nearly. It repeats only "busy" and "unknown", never a limit's refusal, and returns the last error. The tests of when a node gives up do not use it. It would hide one needless "busy" after a second's wait, or while a node wrongly thinks itself unready |
| `Leader()`, `DoAll`, and `CatchUp` in the test of volumes | Yes. The last two are stricter, since answers were ignored |
| `rot` looks again for its row | Yes. It still fails if no table holds it, and the tests still demand that the damage be found |
| The test of evictions, with `BusyBytes` | Yes. It still demands that something was evicted, the market's connection is still the busiest, and another test pins the default |
| The tests of `consensus` that run side by side | Yes. Only `t.Parallel` was added. They have the same seeds and a fake clock |
| The order of `make test` | Yes. With a stand-in for `go test`, it named each package once, besides the store's run under the race detector. It failed when a package in any of the three lists did |

The same review changed these, which someone else has since checked:

- **`api.TestASuccessorIsNotReadyUntilItVotes`** could pass on a slow machine without having asked in time. It now tells its story again until it has, and fails if it never does. It fails without its fix.
- **`audit.TestChangingWhetherAStopDemandsRecoveryIsFound`** is new, and doctors `Stops.MustRecover` where it has an effect. A plan from only some confirmations beside a debt is still not simulated, but
  `audit.TestNoLoadIsChargedForADebtThatAThirdRegionsConfirmationWillRepay` pins it.
- **`charter.TestAnotherRouteCannotExcuseItselfByAMend`, `node.TestABackupWhoseCharterCameByAnotherRouteIsRestoredOnlyAfterAMend` and `branches.txtar`** name the branches in their mends. The second also demands that a mend which does not is no excuse.
- **`charter.TestAMendExcusesOnlyTheRoutesThatItsSignersKnew`** has lost its mark. It now has a true fork, whose branches must pass.

| Change | As strict? |
|---|---|
| Mends name their branches (1a8d07ff) | Stricter. Every refusal that was demanded still is, now of a rival who names the branches too. A bare mend used to excuse a route and now must not, which was the bug. The charter's tests fail if any mend excuses, or if the other route's own does. `branches.txtar` keeps all its steps |
| The successor is asked in time (38567e04) | Stricter. The assertions are the same. A story that fails is never told again, only one that proved nothing. It fails if `ready` ignores that a node has no vote |
| A stop's demand is doctored (38567e04) | It replaced nothing. It fails both ways if the audit does not compare `MustRecover` |
| Refunds of forgeries (73a023be) | It only added four tests. The two that were expected to fail named the exact wrong balances, and now pass with the same stories and balances |

### A refund names its payment's mark

An independent tester found these as strict, and saw each planted bug caught. No assertion changed.

- The kept vectors have the new versions, a refund with a mark, and a correction of one. The tests of secrets in `api` and `ledger` write the slice's new version, and `audit`'s test of indexes gives a local payment the mark zero.
- The planted bug `two-payments-share-their-refunds` was in code that is gone. It now leaves the mark out of a payment's key, and the test of the sale that stays paid catches it.

### The third session

- **`audit.TestAThiefCannotMakeAPageOfAConfirmationAsLongToReadAsHeLikes`** demanded that a long purse be named as not worked out. It is now worked out, so the test demands that
  only of a confirmation that lacks a stretch. It also bounds what a stretch reads.
- **`audit.TestAConfirmationDoesNotReadAPayrollAgainForEachOfItsLines`** pays another member. A purse's payments to itself are no longer looked up, so it could not have failed.
- **`audit.TestAPurseEndsWithItsOwnMoneyAndNoOther`** shares its story with a test of long purses. The story and the seeds are the same.
- **`audit.TestACapThatIsTakenBackMakesNoNewRoom`** demanded that a restored region admit exactly the 10 that its backup had room for. A lost history may have used that room,
  so it now demands that nothing is admitted, and then that exactly 10 is once 10 has gone the other way. The story before that, and the deep audit, are the same.
- **`client.TestAReplacedNodesCertificateIsNotTrusted`** and **`courier.TestAVoidKeyLabelsNothingAndARelayDropsWhatItLabelled`** made a cure with one new checkpoint key, which the charter
  now refuses. Their cures change all five. No assertion changed.
- **`audit.TestASaleThatAPursePaidBeforeTheCorrectionIsNotPaidAgainByIt`** now passes, and also checks the purse, a third payment and the audits.

### The third session: load

- **`ledger.TestOnePeersLongSweepDoesNotHoldUpAnothersWaitingExports`** left 2,000 runs waiting. An entry may now pass over 4,096, so it leaves 20,000, lest the sweep end within its two entries.
- **`drill.TestFloodKeepsEveryPromiseUnderEveryAttack`** is unchanged, but its drill [now demands](bugs/the-drills-far-regions-were-never-understood.md) that an honest export reach the neighbour.
- **`audit.TestAMemberWhoseNewKeyIsStoppedAfterARollbackLosesNoMoney`** demanded that a good key be stopped, which no longer happens. It is now
  `TestARollbackStopsNoKeyThatWasGivenBeforeTheTrusteesRestart`: the same story and balances, without the second recovery.
- **`audit.TestAKeyThatASecondRestoreForgotSpendsThePurseOnceItIsAddedAgain`** tries every subset of a restatement's records. There are now two, since a mere restore sends no key history.
- The kept vectors of `certificate` have two more records, and that of a stop in `order` has its new fields. The stops in `audit.TestChangingAnyFieldOfAnyLineReceiptOrOrderIsFound` and `cli.TestNoSignedFieldOfADraftOrderCanChangeUnseen` have the new list too. The first excuses it, as it does the two flags, since its stop takes an only key.
- **Two stories in `web/crossing_test.go`** each look for one more sentence: on the page of a returned payment, and on the form that loads a purse.
- **`node.TestANodeThatMissedHundredsOfElectionsComesBackByItselfAndKeepsItsOldLedger`** has gained a subtest, which shares its hundreds of elections. Nothing else in it changed.

## Account numbers are drawn

- `audit.TestARollbackGivesNoStrangerWhatWasPaidToAForgottenMember` and `audit.TestARollbackChargesNoStrangerForWhatAForgottenMemberSent` needed the stranger to get the forgotten
  number, which no longer happens by itself. They now force the same draw, and fail if it is not the same. Their assertions are unchanged.
- `ledger.TestOfTheNumbersThatShareASlotOnlyOneNamesAnAccount` asks the ledger for the slot.
- `oldbackup.txtar` expects a number of the second generation's drawn range, where it expected 10000002.
### Orders that name no era

- **`api.TestARegionPaysThroughAJumpOfAllItsClocksAndThenItsDatesComeBack`** names the era in its orders, as the shipped clients do. It demands the same answers.
- **The simulation** names the era in three quarters of its deadlines, and in all those of the trial of clocks. It draws no more from the seed. An errand's answer may change after
  `era_needed`. The witness now judges every `expired` and every `era_needed`, and fails an order that revives.
- **The drills** name the era with each deadline. The checker lets an order expire early only if that region's clocks had been set wrong, and the region then told of a later era.
  `TestChangingAnyFieldOfAnyAnswerBreaksAPromise` passes over that new field, which has a test of its own.

### The simulation's weak spots

- **Ordeals** come after all else in a run, so no seed's story changes before them.
- **`homecoming`** is called off only if the two machines that go back, and some third node, have all heard of the end of neither run. A third that is only down,
  or that saw the other's run end, no longer calls it off, and nor does another node whose disk is empty.
- **Trade among other regions while one is restored** has a planted bug, `restore-misleads-other-trade`. Seed 1007 caught it at the line that was wrongly credited, before the loss was booked.
- **The adversary's `forgive`** is reached by `TestEveryFeatureWorksForAPurseThatARestoreLeftInDebt`, which makes the debt itself and does not depend on a seed.

### A time that crept ahead in the storm

The storm failed once with a region's time left five minutes ahead, and its operator was made to run `confirm-time`. [A review](reviews/eras-and-clocks.md) found
[the product at fault](bugs/the-time-stayed-ahead-of-clocks-that-were-set-in-steps.md), and took that help out: the storm is as it was.
The clock's tests and the simulation's trial of clocks now ask `Stamp.Alarming` whether the alarm stands, as the node does. Two planted bugs of the clock follow a renamed variable.
- **`audit.TestABackupThatWouldExcuseAnAccountFromItsStopDoesNotVerify`** looked for the row that keeps an account out of a confirmation. That row now has it listed as stopped, so it looks for that.
- **`audit.TestAForgottenLoadStopsNoStrangerWhoHasItsPayersNumber`** and **`TestAForgottenPursesFreezeStopsNoStrangerWhoHasItsOwnersNumber`** could not fail once numbers were drawn at random. Their strangers now draw the forgotten number. No assertion changed.
- **`cli.TestMain`** shortens a purse's stretches to two lines if `SHORT_STRETCHES` is set, and the stage passes that to its nodes. Only `longpurse.txtar` sets it, and only the tests' binary reads it.
- **`audit.TestWhatATraderRefundedOfASaleThatWasPaidTwiceGoesBackOnce`** has two more stories, in which both payments were partly refunded. The others are the same.

### A flipped bit in a segment's header

- **`raftlog.TestEveryFlippedBitIsNoticed`** wanted a log with a flipped bit in its header to be called damaged. It now wants every entry to be there, and no damage.
  `TestAHeaderWithTwoBadBytesIsNotGuessedAt` makes the old demand of a header that is past mending.
- **`audit.TestAForgottenLoadStopsNoStrangerWhoHasItsPayersNumber`** still could not fail, since its load named no key and so led to no stop. The load now names the stranger's key.
  **`TestAKeyThatASecondRestoreForgotSpendsThePurseOnceItIsAddedAgain`** now checks how many records a restatement has. No assertion was taken out of either.
### The third session: an ordeal's operator

- **The simulation** failed in a full run of c4ebdb9, with seed 1777924660303065112: "P1: r1/5 applies an entry other than the one committed". In the new ordeal of a dead leaver, the entry was on the dead node
  and on two disks that were then put back. The ordeal's operator withholds `excuse` in that case, as the runbook says. But the operator of the calm before it had been called five seconds earlier, and gave the word.
  So the fault was the simulation's. That operator now excuses nobody during an ordeal. The ordeal's own still does, every half second, whenever the runbook allows it.

### Salvage and kept logs

- **`salvage.txtar`** gained steps on node 2's disk, which no later step relies on. **`nightly.txtar`** stops node 1 in good order and salvages it before the fire, and crashes the other four. All five are then wiped,
  so how one stopped cannot matter. An independent review found both as strict as before.
- **`consensus.TestARottenNodeWithAnotherHistoryKeepsItsLogThoughItHasMissedHundredsOfElections`** was expected to fail, and demanded that the node refuse the copy, which would keep innocent nodes out for ever.
  The node now rejoins. The log that it kept must be unchanged after 400 more payments and two power cuts, and must give the last forgotten payment.
- **`rot.txtar`** counted alarms by their code, which a kept log now shares. It counts those that tell of a corrupt store.
### The outside check's new scenarios, read by someone who did not write them

Their drafts were not kept, so those are judged by what [the check's journal](outside-check.md#the-drafts-of-the-new-scenarios) says of them.

| Change | Verdict |
|---|---|
| `spent-load` repeats the last step once nothing is pending | **Softer**, and mended below. It passed a `corrections` that said too early that all was done |
| The judge lets a returned load be charged in part | Sound. Both regions must move by the signed sum, which cannot exceed the load, and other exports are judged as before. That sum is the product's own draft, so only the one visitor's is checked against what was spent |
| `slow-copy` kills the leader once the log has moved on | Stricter: the node must be seen copying at the kill, and one copy must do. A run in which it is not is abandoned, and not kept |
| `slow-copy` has a smaller ledger than its draft | No softer than the scenario that it replaced. But 53 MB takes about 130 s on that link, of the 180 s allowed, so **size alone does not explain the draft's failure**. The machine's load may |
| `region-budget` has larger disks, and sends until the alarm | Sound. The drafts demanded a spent budget without having spent it. It has never been seen to catch a planted bug |
| `raised-budget` no longer waits for a payroll from an account that is over its budget | Sound, since refusing that is the promise. It is weak in one way: a node that gives neither a receipt nor `over_budget` is passed over |
| `stolen-purse` leaves the owner's key on the forged load | Sound for `in_doubt`, which is told only to a key of the purse. A thief who takes her key off is now not tried by the check |

These came with the fix for [early corrections](bugs/corrections-said-all-was-done-before-a-spent-load-was-back.md), and the check's next keeper read them. The second was softer, and [has been mended](#the-third-sessions-other-changes-checked).

- **`spent-load`** takes the last step behind the fence too, where both commands must say NOT FINAL and exit 1. If either exits 0 just after the fence is lifted, the visitor must have been charged.
  Without the fix, seed 3575335213 breaks 48 by both demands.
- **Step 4 of every restore in the check** may now say NOT FINAL for a spent load, and must then exit 1. Any other NOT FINAL after a restore still fails.
## Numbers in order are a choice at founding

These are [checked below](#the-third-sessions-other-changes-checked).

- `ledgertest.New`, `nodetest.Network`, `localnet.Create` and the store's tests ask for numbers in order. The tests of drawn numbers and of rollbacks ask for a network that draws, where they
  relied on an outage or a day. `ledger.TestARollbackWithinARegionsFirstDayGivesOutNoNumberAgain` lost its mark. No assertion changed.
- **The ledger's random stories** (`newBustle`) and the audit's `village` run on drawn numbers. They pick and compare accounts by their rows, where they counted from zero and so passed over any with a drawn number.
- **The simulation and the adversary** number only their first members in order, so purses and newcomers are drawn. The simulation also pays those by address, which changes every seed's story.
- `runbook.txtar` demands that the first account's number is drawn.

### Kept logs and hundreds of elections, read by someone who did not write them

| Change | Verdict |
|---|---|
| `rot.txtar` counts "corrupt store was set aside" | **Stricter.** Only the alarm for a set-aside store has those words, once for each node. The code that it counted is now raised for a kept log too, so fewer nodes could have made up the count. `node`'s tests still pin the code |
| `consensus.TestARottenNodeWithAnotherHistoryKeepsItsLogThoughItHasMissedHundredsOfElections` | **As strict about loss.** The story is the same, and it is no longer expected to fail. It used to look at an index in memory, and now replays the kept log to its last forgotten payment. It no longer demands that the node stay out, which is the fix's own choice. It compares only the files that were kept, but a missing one would fail the replay |
| `node.TestANodeThatMissedHundredsOfElectionsComesBackByItselfAndKeepsItsOldLedger` | **As strict.** Every assertion stands. The subtest's replica is in memory, and touches nothing of node 5's. `newChronicle` now demands that each of its payments be made, where it ignored their answers |

### Lost volumes, founders' luck, and entries with no leader

An independent tester [has read these](#read-by-an-independent-tester).

- **`nightly.txtar`** gained a backup while no node has the old volumes: `make`, `verify` and `refill` must each fail, and say what is lacking. Its last backup, which must be whole, now adds to that directory. No line was taken out.
- **Five random tests in `consensus`** demanded a founding within a minute while a tenth of all messages were lost, and seed 201386 took 63 s. The test was wrong. Founders need all five votes at once, so about
  three elections in five fail on such a network, each by itself, and no limit can hold for every seed. Of 9,918 lossy seeds from 200,000 on, all were founded, nine took over a minute, and the worst 85 s.
  `storm.found` now ends the heavy loss after that minute, and demands a founding within another. No story that passed has changed. `TestFoundersElectALeaderThoughMessagesAreLost` makes the old demand of the usual seeds.
- **`consensus.TestALongestLogThatCannotBeMendedAsksToBeExcused`** had a log that [can now be mended](bugs/three-rotten-logs-stopped-a-region-whose-sound-ones-were-behind.md). The rot is now in an entry that no other log has, and the assertions
  are the same. Its old story is `TestABlackoutThatRotsTheLongestLogBeforeItsOwnEntriesNeedsNobody`, which demands recovery with no operator.
- **`consensus.TestFiveLogsThatRotInTheirLastTwoWritesMendEachOther`** lost its mark, and is otherwise the same. What is left of its bug has a new test.
## The third session's other changes, checked

By someone who wrote none of them, from their differences. Commits that only added tests, or only took off a mark of expected failure, are left out.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| The calm's operator excuses nobody during an ordeal (2c122371) | Yes. The seed was replayed at c4ebdb9. The word was given 250 ms and 4 s after two old disks went in, and the runbook and the threat model both exclude that | Yes. The ordeal's operator gives it in every other case. **But it was incomplete**: see below |
| The forgotten load names the stranger's key, and a restatement's records are counted (7563bee0) | The first could not fail | Stricter. Each only adds to its story |
| A header with one flipped bit is put right (89a7a062) | Forced: that is the fix | Yes. It demands all three entries, which a wrong salt would lose. Every pair of bad bytes must still be called damage |
| Numbers in order are asked for (9aeb8612) | Forced | Yes. The tests of drawn numbers fail if a number is not drawn, or not the same. The random stories now reach accounts that they passed over, and nothing counts accounts from zero any more. The drills and most tests of nodes see only numbers in order |
| Strangers draw the forgotten number (11aea22c, 69e5f19b), and `oldbackup.txtar` expects a range | Forced | Yes. The range is the second generation's alone |
| Long purses in stretches (e30ddc0a) | Forced | Stricter. The bound on a page is kept, and a stretch has one too |
| A cap that is taken back counts as full (ad2175cd) | Yes. It demanded room that a lost history may have used | Yes. Both balances are exact |
| Two cures change all five keys (267f4427) | Forced | The same assertions |
| Sales that were paid twice (380cbecb, 8d45466e) | | Stricter: more stories and more balances |
| The sweep has 20,000 runs (e2621953) | Forced: the sweep is longer | Yes. It is still longer than the entries that it is given |
| The flood's honest export must arrive (92fb17a3) | Yes. It counted one that never did | Stricter |
| Orders name their era (b8accd48) | Forced | **Nearly; mended.** An errand's answer could change to anything after `era_needed`, and the witness objected only if it had itself seen the deadline pass. It now fails any order with no era that is decided before a deadline which was taken back |
| The clock's tests ask `Stamp.Alarming` (14de3513) | Forced: small steps now count without an alarm | Yes. It is what the node asks |
| The stories of a rotten node with another history were gathered in a table (ae963680) | No | **No; mended.** They stopped demanding that the node knows its log to be short. All three do again. The story in which the others have trimmed their logs was expected to fail, and no longer asks for the alarm |
| A sound donor's snapshot must not be called another history (bc1f067d) | | Stricter |
| Ordeals, and the narrower exception to `homecoming` (8f5ee31b) | | Stricter. Fewer ambushes are called off |
| The row that would excuse an account from its stop (3983a371) | Forced | Yes. It looks for the same row by its new effect |

**What is left on the agenda when an ordeal begins.** The calm calls for three words. `vouch` is given only for sound disks, so it is true during an ordeal too, and is left alone.
The excuse of a rotten node was not held back, though it stops a node that the ordeal may be watching, and gives the same word. It now is. No seed was seen to fail by it: 401 fresh seeds passed
with an ordeal forced on each, and both words called for every second of it. The storm's other timers do nothing once it is calm, or only start nodes and deliver cargo.

These two mendings of the simulation and that of `consensus` [have since been read](#read-by-an-independent-tester). So has `audit.TestABackupThatDropsWhatOnlyAPurseRemembersDoesNotVerify`, which lost its mark and gained a second story: it is stricter.

**The outside check's demands on `corrections`.** Its keeper found that a7311948 had excused "NOT FINAL" in every restore, fork and theft, so that a planted "never final" passed `restore`.
Those scenarios now take the runbook's last step, and demand that every region has nothing left to correct. A second reader found that this only adds demands.
## Sales that two regions paid

An independent tester found the three in `audit` sound, the simulation's looser than need be, and the adversary's weaker. The last three have since been undone.

- `audit.TestASaleThatTwoOtherRegionsPaidAcrossARestoreIsPaidOnce` lost its mark. It keeps its story, and also demands Ada's total and both audits.
- `audit.TestAThiefCannotHideATheftBySayingThatHePaidTheMembersOtherPurse` demands the same 60. Where the payee's region was robbed too, the trustees now
  [book that as unproved](bugs/a-cure-of-the-other-purses-region-repaid-what-she-had.md).
- `audit.TestChangingAnyFieldOfAnyLineReceiptOrOrderIsFound` excuses the new field `OtherStands`, which nothing in its story reads. That field also moves the adversary's stories that have a reconciliation.
- **The simulation** lets a correction's refund of a sale leave a frozen account, and be refused as paid already if its payee has a refund or correction of that amount.
- **The adversary's trustees** lift, after a cure, the caps that the robbed region took back from a statement in its own name, as the runbook now says. The moved story `nodes+fire/15698065920747825074` failed without that:
  a once-restored region took a cap of 13 from a forged statement, and a payment waited under it. It cannot tell that from a true one, so it keeps the cap, which is the safe side. Every export must still settle, and no seed changed.

## The pages and their feeds, read by an independent tester

A tester who wrote none of them has read the changes to tests in 8c229d7b, 30fe3dd3, b1945e46, 0092b6cd, c1a261f6 and 6318fdf2, and found them as strict. Among them:

- **`/live` with no cursor** is no longer spelt `after=0`. The helper in `api/live_test.go` and three tests in `drill/phone/phone_test.go` use the new spelling, and demand what they did.
- `web.TestAnOpenTillStartsAfreshAfterARestore` also demands that an open wallet learns of the lift.
- `web.TestAPaymentThatARestoreMayHaveForgottenIsNeitherRefusedNorRepeated` asks again when a starved node answers its last order with 503, since that now leaves an order in doubt. No assertion changed.

## Read by an independent tester

A tester who wrote none of them read these changes, and found each as strict or stricter:

- `nightly.txtar`, `storm.found`, `consensus.TestALongestLogThatCannotBeMendedAsksToBeExcused` and `consensus.TestFiveLogsThatRotInTheirLastTwoWritesMendEachOther`.
- The simulation's witness of deadlines, and both of its `inOrdeal` guards.
- The demand of `belowFloor` in the stories of a rotten node with another history.
- **The adversary's trustees** were made to lift, after a cure, the caps of the robbed region (d94d223a), because the moved story `nodes+fire/15698065920747825074` failed. A second reader found that this weakened the test:
  the story showed [a bug of the system](bugs/a-restart-let-a-forged-statement-set-caps.md). **The change is undone**, the bug is fixed, and that story passes with the adversary as it was.
**An older store without a log.** `node.TestAnOlderStoreWithoutALogIsRefusedAndLeftUntouched` compared only the tables, and had another name. It now compares every file. An independent tester checked it, and found it stricter.

**The digest of version 4 of slices.** `certificate.TestRecordsChangeOnlyWithTheVersionOfSlices` has another, since a refund gained its payment's amount in the session that made that version. No build with the first digest was released. An independent tester checked the change, and found the test as strict.
Its comment now says that a version which has not yet reached main may change in place.
- **The simulation and the adversary** issue a treasury its own debt as well, before they have it pay, since it now repays that first. The simulation counts each such repayment against the loss,
  and demands that no more is destroyed than was held twice, and that the treasury holds nothing until all is. The audit's `village` takes its treasuries' reserve as an argument; its first test keeps 1000.
  An independent tester found these as strict.
- `certificate.TestRecordsChangeOnlyWithTheVersionOfSlices` has a new digest for version 4, which gained the record "nothing left" before any release had that version. The vectors gained an example of it.

`courier.TestARelayHandsItsNewLeaderACancelBeforeItsExport` kept its leader to one parcel by denying it room. A leader that is short of room now takes a little from its siblings,
so the test makes it wait instead. Its assertions are the same. An independent tester found it as strict: both versions fail if exports go first.

## The undoing of a correction's refund of a sale

An independent tester found the removals right, but that one expected failure hid a case that passes. That case is now a test of its own. The mechanism that they tested [was removed](bugs/two-other-regions-pay-one-sale-across-a-restore.md).

- `audit.TestASaleThatTwoOtherRegionsPaidAcrossARestoreIsPaidOnce` and `audit.TestASaleThatAnotherRegionPaidAgainBeforeTheNewGenerationIsPaidOnce` keep their demands, and are expected to fail.
- Two tests in `audit` and three planted bugs are gone. They were of that refund's travels, and of the waiting for it.
- The test of every field no longer excuses `OtherStands`, and the simulation no longer excuses that refund. Both are as they were before a5843fe5.

## Two changes, read by the outside check's keeper

The keeper wrote neither, and read both at ef968b82.

**The case that was moved out of an expected failure (2152c966)** is stricter. `audit.TestASaleThatTwoOtherRegionsPaidIsPaidOnceIfTheTraderHadRefundedTheFirst` has the same steps and demands, and must now pass.
It fails if no sale counts as paid, which the expected failure did not notice. Both cases that stay behind still fail, with 130 and with 125. The mark names only the first, as it did before.

**The scripts take memory for a drive (40f2f78b).** `TestMain` in `cli` turns off only the rule that came with that commit, so every older script demands what it did, of the same code.
`unmounted_backup` fails if that rule is removed, and if every path counts as the computer's own. But it is **softer in one way:** no script now shows that the program as shipped takes a true drive for one.
With `lostAtReboot` true of every path, `unmounted_backup` and `drives`, the two that mount a drive, both pass. `inMemory` itself is tested both ways, so only that line is unguarded.
By hand, the shipped program made a backup and a load on a mounted ext4 image, and gave no warning.

## A relay's second load

A second reader found this as strict. `relay.txtar` failed once on a starved machine: a second load at the relay wrote the export again, and also found it on the drive.

The test was wrong to take the first copy for the only one. A relay cannot tell junk from cargo, so it keeps and loads each key's parcel, and a source whose lead moves seals the export again.
Killing the source's leader between two loads, on real processes, left two parcels in the relay's hold and gave the same output. The failed run's output does not show whether a lead moved there.

The script now waits for a load that adds nothing and finds the record, and then demands that no two files of cargo on the drive have the same bytes. It fails with a load that writes the same parcel just once more.

**The simulation's judge of sales.** Seed 8972144535773356693 failed at a2336865: a payment came back as `already_paid`, "and its payer had not paid that sale". The test was wrong.
That payer had paid it, the trader's region had forgotten so, and a correction had credited it. The judge looked only at imports and local payments. It now also takes a correction's credit
of an export with the same payer and sale. With only that change the seed passes at that commit. If the payer's region has forgotten that export too, any such credit of the same amount will do, much as any import
by that payer already did. An independent tester agreed that the test was wrong, and both judges caught two planted bugs on the same seeds.

**A refund of a payment that had gone back.** `audit.TestAPayeeIsNotChargedWhatSheHasRefundedOfAPaymentThatHadGoneBack` expected the payer to keep the refund, which [was a bug](bugs/a-refund-of-a-payment-that-had-gone-back-made-money.md).
Its story is now in `audit.TestARefundOfAPaymentThatHasGoneBackIsRefused`, which demands that nobody gains. It keeps its own assertions, but the refund now arrives before the refusal, where the payee must still be spared. An independent tester found the change as strict.

**"Nothing left" names a pending homecoming.** `certificate.TestRecordsChangeOnlyWithTheVersionOfSlices` has a new digest for version 4, which no release has had, and that record's vector gained the field.
The planted bug `older-recall-is-honoured` now has a test of its own, with no later load, since a second rule guards loads. Its old test is unchanged.

**The outside check's judge of a charge at home.** `old-backup` 1329272060 broke 10 and 48 at 2ca232aa, though every balance was right: the judge knew no correction without an export of its own.
It now takes a charge that the trustees signed, of that member alone, up to what her purse sent home. A second reader found that it excuses nothing else, but that it does not work out the debt for itself.
The kept record then breaks nothing. No bug was planted against it.

**Recalls across a first restore (706b7f2e).** An independent tester found both changes as strict: version 4's digest, and the new test that catches the planted bug `older-recall-is-honoured`.

**A cancel over a relay's quota.** The open bug's test gave the relay no statement, though every load from a source has one. It is unchanged but for its name and its bug, and is still expected to fail, as
`courier.TestARelayKeepsNoExportWhoseCancelIsOverTheQuotaAndNewerThanEveryStatement`. Its old name now belongs to a test that delivers the statement too, tries a drive, a link and a sibling, and failed before the fix.
**A refund that overtakes a refusal.** The story `refundBeforeTheRefusal` no longer corrects the payer's region, which now has something to correct. `audit.TestAPayeeIsNotChargedWhatSheHasRefundedOfAPaymentThatHadGoneBack`
keeps its assertions for that moment. `audit.TestARefundThatOvertakesTheReturnOfItsPaymentIsNotKept` makes that correction itself, and also demands that no loss is left.

## Test nodes' ports

One test of `api` once found a node's address in use, on a shared machine. A port was drawn from the kernel, let go, and bound later, and a program that listens on every host,
as the outside check does, can be given it meanwhile. That is the likely cause, and was not shown. Test nodes now take ports that the kernel never hands out. No check changed.
**A refund in parts.** `audit.TestATraderCanRefundWhatARefundInPartsFellShortBy` showed the way round a bug, and nothing falls short now. It is gone.
`audit.TestARefundInPartsThatTwoHistoriesSendAgainArrivesWhole` demands the same balances of the same story without that step, and of seven more.
The vectors have one more export, a refund with a name, so version 5 of slices has a new digest. No release has had that version.

## Tests that planted bugs survived

[Nine tests](planted-bugs.md#the-full-run-at-ef968b82) were made stricter, or given a new one beside them. None lost an assertion. Two changed their story: the doctored backup
replaces a trustee where it added one, and the relay's source rotates all five keys with its link closed. The storm stops waiting for whole nodes once one has failed to be.

## A fix of recalls that was undone

`audit.TestARecallThatAForgottenLoadOvertookOutlastsARestartOfHome` is now expected to fail, with its story and its assertions unchanged. The change that made it pass [caused a worse bug](bugs/a-dropped-recall-took-a-later-trips-load.md).
## A cancel that awaits a volume

`courier.TestControlThatAwaitsOnlyALostVolumeIsNotSkipped` demanded the clean receipt that [was a bug](bugs/a-cancel-that-awaited-a-volume-was-dropped.md). `courier.TestControlThatAwaitsOnlyALostVolumeIsSkippedAndToldFromOtherSkips` demands the exact new one.
What the old test stood for, that no export is kept on its drive, is now tried on a drive by `drive.TestACancelThatNeedsALostVolumeIsSkippedAndKeepsNoExportOnTheDrive`.

## The adversary's members in debt

The soak's story `nodes+fire/8704219050478422099` failed: after the cure, a treasury and then a member could not pay. The restored region had forgotten forged money that the member had sent away,
so its corrections left both in debt, and what the story gave them went to that, as the protocol says. The story already covered a purse's debt before it tried each feature. It now covers a
member's and the treasury's too. Every demand is as it was, and that seed is among the fixed ones.

## Two thefts of one sum

The soak's story `nodes/4605105633300497555` failed when its trustees booked a loss of 38 for the second time. The two thefts had left 12, 22, 2 and 2 unproved, and then 19 and 19, and the first
booking stood. The ledger rightly books no sum twice for the same reason, so the story now gives each theft its own. Every demand is as it was.

## A second reading of the last session's changes

Whoever keeps the outside check wrote none of these, read them, and tightened two.

| What was read | Verdict |
|---|---|
| Five scenarios, and `fork`'s shared steps (0f3ab280) | As strict. They only add demands, and `fork` takes the same steps in the same order |
| Reads at each node (0f3ab280) | Stricter. It judges only that a node answers, and not the balance. Each probe counts as a case of 40, so that count is no longer comparable with older runs |
| The judge of refunds between regions (21e00d18) | As strict. Such a refund must be one export to the payer of the line that it names, and within that line. Local refunds are judged as before |
| `saleWasPaid` (21e00d18) | **Softer, and tightened.** Any payment of the sale excused a return, even one that came later or had been wholly refunded. Neither does now. Only ids that begin with `sale` were affected, and the scenario's own sums covered them. The judge still does not read the reason that is given |
| The adversary's treasury in debt (7634bce3) | **Softer, and tightened.** It was covered in every region and every story, where only a restore explains it. Now only the restored region's is. The new seed still passes |
| The adversary's member in debt (7634bce3) | The old story was wrong to forbid a debt that the protocol calls for, and every stated demand stands. But a wrong debt in the restored region, which could fail the story by chance, no longer can: nothing there works out the debt for itself |
| `audit.TestARecallThatAForgottenLoadOvertookOutlastsARestartOfHome` (00c50cdf) | As strict. Its story and assertions are unchanged, and it must fail with exactly the bug's balances. The product is weaker for it, and the README says so |

A bug was planted by which a refunded sale still counts as paid. With seed 3877691226, `sales` broke 2 and 53 under the old judge, and 4 as well under the new, for 16 exports.
Without it, seeds 2575696082 and 681559281 broke nothing under the new judge. All three were at 794bc48e.

A last reader found the change for two thefts as strict as what it replaced, and so the split of `voidAPursesRefund`, and that dc58af63 only narrows two excuses.

## A relay that was full

`courier.TestCargoForADarkRegionMakesRoomForOneWithinReach` waited for each of seven exports to be held, in a quota of seven blocks. If that took over 600 ms, a sibling's copy rightly took a block first.
It now makes the same seven, and demands that all seven blocks are taken before it pays the region within reach. Its settings and its last demand are unchanged.

Two tests were added. One forces the copy to come first, and demands that the export which is turned away arrives in the end. The other pins the rule in the spool alone, where no sibling's copy can stand in for it.

The relay was at fault after all, and [has been mended](relay-rules.md#a-second-keys-copy). The first test is back as it was. The one that forces the copy to come first now demands that all seven exports cross in one round of windows.

## The changes before 0.2.0, read by someone else

| Change | Verdict, and what was done |
|---|---|
| The relay that was full (2e6286a1) | As strict, taken with the spool's new test. Only that one catches the bug now planted, `dark-region-fills-a-relay`. The old test was not tried against it |
| The simulation's clocks and loans (ce4a1a39) | Stricter. The one demand that it dropped follows from the new one for each order |
| A retired purse may withhold its balance (5674f460) | **Softer.** It excused any receipt after the switch, even from before the purse retired. Since d6c9be2e its owner may read it, so the excuse is gone. `upgrade` passes without it on seeds 345801211, 3166916694, 3716261948 and 3570319366. The first has 140 replayed receipts of such purses |
| A retired purse may go home unasked (5674f460) | Needed, and it must keep nothing. It took a revocation that was ordered at the purse for a retirement, and no longer does. Nothing checks that a retirement had a cause |
| A relayed refusal is dated from its first copy (2e57c4f2) | As strict as for any retry: the copies are one order, with one answer |
| Errands (5674f460, a57edf4c) | **Softer in two ways.** Their lines were always excused, but counted only if every region's books had been read. And a frozen account could pay one. Both are mended. The judge still cannot tell which key signed one |
| A payroll's row "in a file of its own" (2ab949d8) | A change of rule, which the changelog states. Both sides of it are tested |
| The oracle counts a credited homecoming (ffb862ca) | **Softer than needed.** One that was imported, charged back and credited again counted as two. It counts once |
| The treasurer pays a purse's debt (e23e3eb3) | **Softer than needed.** Once home had collected anything, he handed over every unclaimed sum. Where nobody else paid the purse, each is now held to what home sent |
| More homecomings than recalls excuse a missing load (6cb069bf) | **Softer, and it hid a planted bug:** `sweep-does-not-wait` sends a purse home twice, and so excused itself. The story that called for the excuse was a rollback, and only a rollback now has it |

`killed.txtar` had failed since 2ab949d8, as it paid the same two sums under new memos at each step. Each step now has sums of its own. Its kills, commands and demands are unchanged.

## The last changes before 0.2.0, read by someone else

| Change | Verdict |
|---|---|
| Rival regions in `charter` (d75ed7c0) | As strict in its demand, that one mend fits both branches. Its story had to change: the old one gave the id away in the same generation, which would credit strangers, and a new test forbids that. It shows less than its name says, since two rivals that have both run still cannot be mended |
| `mint:listed` in the `theft` family (6ab21b7c) | Stricter. Every short story that was played still is. A seed now draws other long stories, from the same moves |
| The simulation reads only the repaired volume (8041d21f) | As strict. It checks the same file, and excuses an absent one as before |
| Rolls, reports and scans in the outside check (b5a7c721) | Stricter. The old scenarios take the same steps. One old judge now skips a ledger that was sent only retries, where it would have panicked. `rival-rolls` keeps only the findings on rolls and reports, so it shows nothing about any other promise |
| Each killed payroll has its own sums (ef84155a) | As strict. A step still repeats one file, and each memo must appear just once |
| The drill follows a retired purse (f0130ddf) | Stricter. Any refused read passed for a retirement, and is now a wrong step. An anchored successor is still demanded |
| The simulation's judge of dates (275562dc) | A change of rule, and exact in a region founded at level 2. **Softer** in the quarter of stories that upgrade: any cut between the old rule's and the new passes, even for a jump after the activation. It also takes from the store the set-backs that left no line. Not tightened. `store.TestDatesFindEveryPostingThoughTheClockJumps` compares those with a model |

## The wallet's way round absent nodes

These follow [changes of behaviour](return.md).

| Test | Change |
|---|---|
| `TestAPhoneLeavesAnUnavailableNodeAtOnce`, and the drill's twin | They demanded one move with no pause, and then a pause. Their successors demand two, and then a pause |
| `TestAPhoneThatLosesItsPlaceGoesBackToTheDoorThatHadKeptIt` | The same story now demands a node by name |
| `TestNoMoreThanThreeNodesAreAskedByNameWhenEveryNodeIsSilent` | Stricter: exactly three in the whole read, where five were allowed |
| `TestABusyLeaderRationsArrears` | Not a line changed. Its slow disk is twice a quick round, and so went from 10 ms to 40 |

## Hedges, dates and feeds, read by someone else

| Change | Verdict |
|---|---|
| `TestAPhoneLeavesTwoUnavailableNodesAtOnceButNotAThird` | A change of rule, and stricter. It counts the pauses of a whole scan, where the old one asked a lone back-off |
| The drill's twin of it | **Softer.** Its successor shows the two moves, but lost the demands for a pause afterwards and after a busy answer. `TestAnAttemptThatEndsBusyOrUnavailableIsFollowedByAPause` restores both |
| `TestAPhoneThatLosesItsPlaceComesBackByName` | The opposite rule, in the same story and with the same count of copies. As strict |
| `TestNoMoreThanThreeNodesAreAskedByNameWhenEveryNodeIsSilent` | Stricter: four copies in all imply the dropped demand of four at 4.5 s. Its read ends at 8 s, so only the drill's twin tests that a fifth copy waits ten |
| `TestThePagesKeepTheScriptsTimes` | As strict for the constants that remain. What replaced `resetsBorne` is not compared, but each side has its own tests |
| `TestABusyLeaderRationsArrears` | As strict about the new bound. Nothing is now promised of a disk of 10 ms |
| `TestDatesFindEveryPostingThoughTheClockJumps` | A change of rule, and stricter. The same 300 periods must be exact, by a model's dates, and the timelines must match too |
| The dates in `TestTheLogIsAppliedWithNoClosedVolumeAndReadsSayWhichIsMissing` | Looser alone: any one of many periods may name the missing volume. With `TestAPeriodNeedsNoVolumeFromBeforeIt`, where each answer must be right or name one, it is stricter |
| The simulation's judge of dates (318c3aed) | Exact again in every story: one answer passes. It is **less independent** than before 275562dc, when it used only the lines' own times. A story that upgrades asks the store which set-backs it noted, so one that goes unnoted there is excused. Not tightened. Stories founded at level 2 and the store's test do not excuse that |
| The watch's `take`, and the feeds in `httpd`'s tests (16685df5) | As strict. Only the form of the calls changed |
| Admission's tests (942e655e) | As strict. The kept hedge is looked for in its new line |
| The exposed headers, and the API's test region | As strict. The list is still exact, and a stop now also waits for its listener |

## A joiner needs most founders

The outside check's `joining` gave the amendment to Skerry while Holm was cut off. Since [rival regions](bugs/rival-regions-under-one-id-cannot-be-mended.md) were fixed, `init found` refuses that on purpose, and the scenario was abandoned.
A version with three founders passed, but a second reader found it less strict, since the third could pass on news of the restore. As that reader proposed, the two founders have swapped roles instead. Holm breaks their tie.

## A reminder was pressed in place of "Refund"

`web.TestATillCountsRefundsAgainstASale` failed once in CI. It had left a refund's screen before the till had saved that it was seen, so the till reminded of it, and the test pressed that link.
"Refund" no longer matches the reminder. No assertion, limit or step changed.

## A payroll's similar rows

[A similar row now stops the run](similar-rows.md), so tests that demanded a guess had to change. Second readers have checked each.

| Test | Change |
|---|---|
| The outside check's `payrolls` | The same files, faults and times. The clerk adds `--similar pay` only to a file that repeats a payee's sum, by the check's own record. The file with corrected memos must raise the question. The reader found that any failure passed for that, and that it was never answered. Now `--similar skip` must finish it, with nothing to pay |
| The tables in `payroll` | They give each row's state, and try all three answers. Edited files that were paid in part now pay nothing until the answer. So do undated wages with new amounts after six days, and invoices for the sums of earlier wages |
| `payrolls.txtar`, and the console's typed payment | `--resume` alone no longer passes over a similar row. Both answers are tried |
| `again.txtar`, `killed.txtar` | New files that repeat an earlier sum get `--similar pay`. No assertion changed |

The check, the scripts and the console's test are stricter than they were. No case that had to pay nothing now pays without an answer. Three cases had been dropped from the tables, and are back.
Two cases that had to be paid now ask, beside those above: a changed sum and memo next to a paid row, and a memo that ends in brackets of its own.

`TestTwoTreasurersMakeTheSameOrderHoweverEachSortedTheFile` later got books of level 2, since ids of level 1 have their own mark and nothing is proposed at that level. No assertion changed. Nobody else has read that change.

## An import whose answer was lost

Three tests of `courier/drive` [once failed on a starved machine](final-check.md). `nodetest.PatientNode` repeats an import whose outcome is unknown, and the repeat rightly finds only duplicates, so the tests saw nothing credited.
After an unknown outcome, and only then, the helper now reads from the books what became of the slice's records. No test's assertion, limit or step changed. **A second reader has yet to check this.**

With every import's first answer thrown away, the four tests of `drive` that we tried failed before the change, and pass after it.
The recount leaves out exports that a slice of cancels refuses, so `node.TestCargoThatWaitsInAClosedVolumeIsCancelledAndReleased` still assumes that this one answer arrives.

We also tried to provoke other rare failures, on eight crowded cores. Neither way found one. Most packages ran once each way, which says little of a test that fails once in a thousand runs.

| Provocation | Packages |
|---|---|
| Both of those below | `client`, `api`, `node`, `ingress`, `courier`, `drive`, `cli`, `httpd`, `poller`, `transport`, `localnet`, `backup`, `ussd`, `webhook` |
| The test's process group stops for 50 to 400 ms, about once a second or oftener | `limit`, `flow`, `server`, `phone`, `disputetest` |
| One running thread of the test or of a child stops for 10 to 400 ms, several times a second | `store`, `archive`, `migrate`, `shipped`, and the runner in `consensus` |

## The payroll's ids of level 1, and the audit that carries on

Read by someone who wrote neither change.

| Test | Verdict |
|---|---|
| `payroll.TestTwoTreasurersMakeTheSameOrderHoweverEachSortedTheFile` | Its assertions stood, but it had moved to level 2, so nothing held two treasurers to one id at level 1. It now runs at both, with its old books. A draft is checked at level 2 alone, since level 1 has no proposals |
| `audit.TestADeepAuditCarriesOnOnlyFromASealThatItHasChecked`, `audit.TestADeepAuditNeedsNoVolumeFromBeforeItsLastSeal` | Stricter: each report must equal one from the beginning. The forged order moved to `audit.TestADeepAuditThatFindsSomethingKeepsItsLastCheckpoint` |
| The two tests of `api` with the archive out of reach, and `archive.txtar` | Stricter: known bugs became demands, and steps were only added |
| The ledger of `webhook`'s tests | As strict. It now heeds a page's limit |

That reader then changed two tests, and **nobody else has checked these.** The checkpoint's cases now change what lies under its encryption, and four more are about the encryption itself.
One step of `webhook.TestALineThatIsOutOfReachIsKnownByTheBalanceThatItLeft` demanded that a balance be trusted after a restore, which dropped a webhook. It makes the same demand after a rollback, and two new tests cover the restore.

## The last changes for speed

A second reader checked each of these.

| Change | Verdict |
|---|---|
| `TestAScrubReadsTheDeviceThoughTheFileIsCached` | Stricter. With the old `Evict` it fails at all three sizes. It still demands only that some of the file comes from the device |

## Two timing hazards in the courier's tests

A tester found both by reading. Only their author has checked the changes.

| Test | Change |
|---|---|
| `TestARelaysSourcesTakeTurnsAcrossCallsThatAreShorterThanAParcel` | It counts each parcel's first import, since a node that is behind may rightly be sent one again. All eight must still come, by turns. It awaits the 8,000 credits in place of an empty hold: in 2 of 30 loaded runs all were credited and the hold stayed, probably for a lost receipt |
| `TestNothingPaidAfterAPauseComesInOnALinkThatIsStillClosing` | Each node keeps what it has heard, under a lock. One node could overwrite what another had heard |

## The simulation learns of shared thaws

From level 3 a thaw of the current purse [thaws the retired ones](freezes-across-purses.md). Seed 20029 then failed, since the witness knew of thaws only by their orders.
It now takes such a thaw too, and demands that the same proposal thawed the visitor's current purse. A model that read the first version asked for both conditions.
The same reader found the courier's test of turns looser, since it no longer awaits an empty hold. Why the hold stayed full under load is not established.

## Payrolls name their runs

[Named runs](payroll-runs.md) replaced the guessing of periods, and ids that followed from a file.

| Test | Change |
|---|---|
| All of `internal/payroll` | They tested the deleted rules, on a stand-in for the ledger. The new ones use the real ledger and the deep audit. Each bug's file names its new test |
| Every script, browser test and scenario of the outside check that pays a payroll | It names the run. Where it pays the same sums again within seconds, it answers `--similar pay` |
| `again.txtar`, `payrolls.txtar` | `--period` and `--again` are gone. A second spelling of the name must ask, and a retry under an id must get its receipt |
| The outside check's `treasury` | It runs `resend` for a proposal that had no answer, since that is now saved |
| The adversary's and the store's tests of every kind of order | Each gains stories with a run. The old ones are as they were |
| `twins.txtar` | Its payroll is saved because its output fails, since none is signed now while the nodes are down |
| `TestOnlyTheFirstRunOfAPayrollsPartCanPayIt`, `TestTheDeepAuditFindsAPayrollThatWasPaidDirectlyAndByApproval` | Their rule on ids is gone. `audit/runs_test.go` tests the rule on sums |
| Two tests in `api/officer_proposals_test.go` | The same races, with a run's order |
| `TestAPayrollThatIsCutShortIsResumedAndPaysEachRowOnce` | The same file is three orders and not 103, so it is cut after two and not twenty |
| `TestATypedPaymentOfTheSameSumIsPaidOnlyIfTheTreasurerSaysSo` | The same payment again takes an answer, and not a period |
| `TestAnUnknownHeaderOverTwoColumnsOfNumbersIsRefused` | `562,50;1041` with no header is now refused |

A model acting as a tester, who wrote none of this, read these changes, but only the names of the deleted tests of `internal/payroll`. They are as strict, with two exceptions.
The scripts no longer demand that a new period's same sums are paid unasked, which is now so only after six days.
And the deleted tests of corrected rows have no full successor for a payroll that level 2 paid with no period.
## A lift must speak of the old machines

`longoff.txtar`, `recover_new_homes.txtar` and the outside check's restores waited out the term, which [is now an override](accounting-for-old-machines.md). They give `--unaccounted`, and demand what they did.
`node.TestLostMachinesWhoseClocksWereWipedAcknowledgeNoPayment` now first lifts the fence on a false statement, which is what is left of that limit. It still fails.
## Waits for health and shared thaws, read by someone else

| Change | Verdict, and what was done |
|---|---|
| `status --wait` in `blackout`, `crossing` and `overview` (7953ce2c) | **Softer** than meant: `--wait` also excuses the alarm `no_cap`. Each now forbids that alarm. Ill health that passes by itself is excused, as it must be where an election can come at any time |
| The same in `healthy` | **Softer.** No script was left in which a plain `status` had to exit 0. This one now awaits just that |
| `eventually` for `status --all` in `overview` | As strict. The exit status is still demanded, the patterns are the same, and the registrar's secret is sought in an output that matched |
| The witness follows a shared thaw (061f0f03) | Softer by itself, since a thaw of any purse in an earlier proposal would do. With 7953ce2c it is as strict: it takes only a thaw of the current purse, in the same proposal, at level 3. As before, it does not demand that a freeze be inherited |

That reader then changed these, and **nobody else has checked them.**

| Test | Change |
|---|---|
| `TestARelaysSourcesTakeTurnsAcrossCallsThatAreShorterThanAParcel` | Stricter again: the relay must let go of all its cargo for the destination. An empty hold [was a wrong demand](flaky-tests.md#the-hold-that-stayed-full) |
| The tests of budgets and rejections in `node` | Their `offer` outlasts an election, as `Region.Any` does. It never repeats an order that was told of its budget. The three batches whose orders compete for a place are still sent once. No assertion changed |
| `nodetest.Region.Submit` | It took `ErrUnconfirmed`, a kind of unknown, for a definite answer. It now asks again, as for any unknown |
| `nodetest.PatientNode`, and the API's test region | A node that says it is unseconded counts as unfit, like one that lags, so its busy is outwaited. That was found by reading |

## A refund that was made again

`audit.TestNoMoreThanAPaymentIsRefundedThoughARestoreBringsBackARefundThatBothForgot` had been weakened. It again demands that [the trader keeps 5](bugs/a-refund-made-again-cost-the-whole-price.md).

## Stale dials are no longer paced

Three tests in `httpd` and one in `node` demanded rules that [left members unanswered](overdue-dials.md).
The test of the stale dials' seventh now demands that they have all idle time, and still that they hold up no fresh dial. The two tests of kept hedges now demand one queue, oldest first.
The test of last resorts takes who serves from a roll call, which has its own test. It no longer demands that a minority keeps no hedge.

A model acting as a tester, who did not write them, found two of the replacements weaker. Nobody else has checked the mends.

| Test | As strict? |
|---|---|
| `httpd.TestStaleDialsShutAHedgeOutUnlessItIsAtItsLastResort` | **No; mended.** It asked only that the hedge be kept. It again demands that it goes first. That failed, so [admission was changed](overdue-dials.md#who-is-absent) |
| `node.TestEachHostHasOneLastResortOnlyWhileNodesAreAbsent` | **No; mended.** It had lost "two are catching up". That is now `consensus.TestARollCallMissesTwoNodesThatAreCatchingUp`, which fails if `tickLoad` ignores `behind` |
| `follower.txtar`, `follower_contradicted.txtar` | A freeze or recovery that the follower lacks now exits 5, and the export after `accept-loss` is awaited once the follower runs. That is [the new rule](waiting-for-the-follower.md) |
| `recover.txtar` | It gives up the follower before the payments that the backup is to miss, since they would otherwise not cross |
| `TestNotesOfBackupsMergeAlikeInEitherOrder` | The later grant wins by replacing the earlier. It had demanded that a serving operator's win, which was [the bug](bugs/a-dismissed-follower-came-back.md) |
| `TestAFollowerBringsBackItsGrantAndNoOlderOne` | It demands that the successor still follows, where it looked for an alarm that is gone |
| `TestAFollowerAsksAgainForARottenVolumeWithinOneRoundOfScrubs` | It records the checksums itself. It had relied on [the bug](bugs/the-follower-adopted-rot-with-no-checksum.md) for that. No assertion changed |

## Seconds, spare segments and lost volumes

No independent reader has checked these yet.

- `agreement.TestAnAnswerTakesASecondNodeOrAmongBuildsAMajority` has the five cases of the test about refusals that it replaces, and two more.
- `raftlog.TestOnlyABadSectorThatMayHoldTheNewestWriteKeepsALogShut` demanded that a spare's unreadable first sector keeps the log shut. A spare now [proves that it is blank](bugs/ruined-headers-in-three-logs-stop-the-region.md), so the log must open, whole. For the same reason the tests in `consensus` know a spare by its first sector alone.
- `webhook.TestAShopHearsOfAPaymentThoughItsLastLineIsLost` made every line unreadable, the new one too, and asked only that the feed be opened. It now loses the old line, and demands the new one's webhook.
## Cancels that are lost

Their author changed these, and **nobody else has checked them.**

| Test | Change |
|---|---|
| `api.TestAFerrysExportsGoOnOnceItsDamagedControlIsLoadedAgain` | It copied a sound file beside the damaged one, and wanted the exports to go. No unload can tell that drive from one whose damaged file held a newer cancel, so the test demanded [the bug](cancels-first.md). Now a real relay loads the ferry again, with and without a logbook |
| `ledger.TestExportsOverTheCapWaitAndCanStillBeCancelled`, `TestANotedCancelIsAnsweredOnceWheneverItsRequestComesAgain`, `TestADamagedCancelIsNotNoted` and `audit.TestCapsThatWereKeptPass` | Each runs the leader's release after it raises the cap, since [the order lets nothing in](bugs/a-new-cap-let-held-exports-pass-their-cancels.md). No assertion changed |
| `courier.TestExportsWaitForControlThatAwaitsAStatementAndNotForAForgery`, `TestALinkOffersACancelThatWasLeftOutAgainAndCarriesExportsMeanwhile` and `drive.TestACancelThatNeedsALostVolumeIsSkippedAndKeepsNoExportOnTheDrive` | Each had a mock drop a true cancel, and wanted its export paid though that had not left. The mocks stand for a forgery, which no true label names, and for the cancel of an export that has arrived. The export now leaves before its cancel. No assertion changed |
| The reader's tests in `cargo` | Their frame of a format to come has version 4, since 3 is now in use |
| `courier.TestARelayKeepsNoExportWhoseCancelIsOverTheQuotaAndNewerThanEveryStatement` | No longer expected to fail, and stricter: both parcels must be refused |
| `courier.TestCargoThatWaitedForTheFollowerLeavesByItselfWithItsCancels` | It let the cargo go once any node had answered the cancel, which the node that keeps the link might not yet have applied. It now waits for all five. No assertion changed |

## The till's feeds and corrections

Their author changed these mocks, and nobody else has checked them. No assertion changed.

- `web.TestAnOpenTillStartsAfreshOnceItsNewestLineIsGone` added its lost line until a feed got 404. A feed now begins one line early, and gets none. It adds the line until the page first resumes.
- `web.TestATillDoesNotCallASalePaidThatACorrectionMayHaveTakenBack` gives its two corrections the `purpose` that a node would, since the till no longer reads their memos.

## A relay's damaged control

Their author changed these, and **nobody else has checked them.** [A relay now names its control for its records, and removes nothing](cancels-first.md#why-d-replaced-c).

- `api.TestTheLoadOfARelayThatLacksADamagedCancelFreesNoExport` wanted the relay's own export paid while the cancel was lost, which is the bug. It now wants nothing paid until the source's load, and then only that export.
- `api.TestAFerrysExportsGoOnOnceItsDamagedControlIsLoadedAgain` damages every file of control, since the first one now stays. No assertion changed.
- `passOffAsRelayed` gives the name that a relay now gives. `api.TestAnExportWaitsForADamagedCancelThatIsNewerThanEveryStatement` uses it too. With the old name it is [a second test, which is expected to fail](bugs/an-old-relays-damaged-cancel-is-passed.md).

## The gateway's keys

Their author changed these, and **nobody else has checked them.**

- `audit.TestChangingAnyFieldOfAnyLineReceiptOrOrderIsFound` has a `confine_key` in its story. Its id and its receipt's time are excused, as for every order that writes no line.
- The `ussd` tests bounded a screen at 182 bytes, which passed one that no message holds. They now bound it at 160 octets as it is sent.
- The adversary has one more story, and the store's test of costs one more order, for `confine_key`. The fixed seeds tell the stories that they did.
- The outside check starts its gateway with `--no-passphrase`.

## Tests that assumed a speed

Each failed on cores shared with several other test processes. **Nobody else has checked them.**

- `web.TestAWalletOfTheLastReleaseGoesOnThroughAnUpgrade` left an order of two minutes' life pending through an upgrade, and a slower upgrade had the wallet call it off by itself. The order now lives an hour.
- The same test twice waited in vain for the new service worker. The likely cause is that the wallet's polls of Holm pass through the old worker, and one woke it as it stopped. With such a request every 25 ms, none of four new workers had taken over after 50 s, though three were installed. The test now holds those requests until the takeover, and four of four passed. A member who meets this keeps the old pages a few minutes longer.
- `web.TestAPaymentCanBeCalledOffOnceItsPurseIsReplaced` paid from home if Holm answered 200 ms after Skerry, and then showed no bug. It now waits until the purse is offered.
- `web.TestATillShowsASaleBeforeItHasReadAFloodAndEndsWithEveryLine` wanted "Waiting for payment" while it held the history back. A feed that breaks in the flood rightly leaves the till saying that it cannot see payments. The test now takes that too, but only if the page has opened another feed. With a break forced, the old test failed and the new one passed.
- That was not the whole cause: it failed again with no break. A standby that opens in the flood has the same effect, and standbys open at random moments. They now open only once the history is released. With one forced into the flood, the test failed twice without that and passed twice with it.
- That test again demands "Waiting for payment", with no exception. If the feed is opened again while the history is held, the test marks its skips as imports only, which they are. An unbroken feed must still say so itself. Two independent readers, both models, found it stricter, though it does not check that mark on a reopened feed.
- `api.TestSendDoesNotPayAgainWhatALostHistoryPaid` wanted a refusal from one call, which is rightly `unknown` if one attempt goes unanswered. It now wants the first definite answer to be that refusal.

## Payrolls that are now held

Both were expected to fail, and want the same balances as before. **Nobody else has checked them.**

- `payroll.TestAnOldPayrollIsNotPaidAgainWithMostMemosCorrected` answered `skip` for the whole file. An old bonus now holds its payee too, so the test checks that nothing is paid unasked, and then pays the rows that are owed.
- `payroll.TestARunThatHomeHasPaidIsNotPaidAgainFromAPurse` now gives the planner the home's books, as the command line does.
## Tests that asserted a false screen or exit status

Nobody else has checked these.

- `web.TestTheConsoleShowsFortyRegionsABacklogAnAlarmAndADeadNode` wanted a time for imports that awaited a boat. It now wants none there, and still wants one with a link.
- `web.TestTheConsoleShowsEveryRegionsLastKnownHealth` wanted "Now". It now wants an age in seconds, and the region not out of reach.
- `cli.TestScripts/desk` wanted exit 0 from an inheritance that a later freeze leaves frozen. It now wants 1, and the freeze still stands.
- `api.TestAPaymentIsAppliedOnceAndSeenThroughEveryNode`, `api.FuzzAFeedWritesALineJustAsTheHistoryDoes` and `web.TestTheMemoOfAReturnDoesNotMakeACentOne` spell lines out, which now have their meaning too.

## Imports that wait for the corrections

These took imports after a restart with nothing reconciled, which [doubled the cap](bugs/a-restore-doubles-the-charters-cap.md). **Nobody else has checked them.**

- `audit.TestALiftStatesEveryCap` reconciles first. A pair that the lift returns to the charter's cap now has no room, where it had 30.
- `cli.oldbackup.txtar`, `cli.rival_regions.txtar` and `web.TestThePagesBelieveNothingThatARestoreForgot` reconcile, and `courier.TestARelayCarriesCargoAgainOnceAThiefsStatementIsVoid` renews the cap. All want the same balances as before.

## Older loosenings, read by the outside check's keeper

The reader wrote none of them, and judged from their diffs. No bug was planted. The three narrowings of `check/judge` are the reader's own, and **nobody else has checked them.**

| Change | Verdict, and what was done |
|---|---|
| The oracle bounds a waived refund (6f468211) | Stricter. It is still a bound: the oracle takes the sum from the treasury's balance, so any up to the refunds passes |
| It bounds three more excuses (23248d0b) | Each is stricter, and one has a test that the oracle objects. That one counts only loads with no memo, and takes every allowance to precede the recall, so it errs towards excusing. Not tightened. The six loosenings before these had a reader, and were not read again |
| The simulation's clocks and loans (2ac44962) | [Already read and mended](outside-check.md#a-fifth-review), and the mend (ce4a1a39) is read above |
| The deep audit takes a key from a word that a purse may have followed (794f52d0) | Looser, and fair. It holds only for the last slice of control in a generation that halted or was replaced, where the books cannot tell. It passes a mixture of both words' keys, which is more than is needed. Not tightened |
| The judge excuses a stranded homecoming (94fbc58a, e893a96d) | Fair: the sum is exact, and the line must bear no order. **But that excuse and two beside it held for every purse in a run with any restore.** A purse between two sound regions could go home unasked, or never. They now need a restore of its own region or its home |
| The judge counts corrected credits as loads (ed4fa20d) | As strict. Each needs its debit in her home's books, and that must be a load |
| The judge allows adjustments (63b2183a) | **Too wide.** It bounded each line, so an adjustment that was posted twice, backwards or short passed that rule. It now sums a member's lines under the order: she gets no more than was signed, and pays just that unless she is emptied. An adjustment that posts nothing is still left to the scenarios' own sums |
| It bounds collections by region (63b2183a) | By region is what is promised. **But any corrected credit counted as her own money come back.** Another's payment no longer does |
| The test of feeds opens ended ones again (054b3ffa) | As strict about the 128, and it now proves each alive. It would pass a node that ends feeds now and then for no reason, and so did the old one |
| The test of names retries on 429 and 503 (054b3ffa) | As strict. The client that it used before retried when told busy, and the four counts are still exact |
| A script's command is given again after a stall (51ce3d26) | Slightly looser. It is once, under `exits` only, and only after the hint that one attempt was turned away and another unanswered. A node that now and then hangs on such an order would pass. The two courier tests only wait longer |
| The storm ignores `Repeated` (79d07e31) | As strict about money. `client.TestACertificateWhoseFirstCopyHadNoAnswerIsKnownToBeRepeated` holds the flag both ways |
| `backup_overdue.txtar` (1f1fc318) | **Softer than needed.** It no longer wants exit 1 under the alarm. And its last line passes if `status` prints nothing at all. Since put back: `time_jumped` was what kept `status` from passing, so the script now confirms the time, and then wants exit 1, a backup, and exit 0 |
| `resealed.txtar` waits for a paused link to end (1ebd65c5) | As strict about resealing, but **it stepped round a real bug:** cargo crossed after `links pause`. `courier.TestNothingPaidAfterAPauseComesInOnALinkThatIsStillClosing` now holds that |
| The tie's lag, and the migration's ports (54addb90) | As strict about `recopy`, and its scene is now certain. It no longer wants "entries behind" in `status` |
| The lone caller (ba9cdb89) | As strict. Only the set-up changed |
| The TypeScript proxy stays fenced (d23643d5) | As strict. The demand is the same, and now rests on no speed |
## Volumes that a timer closes

`cli.follower_refill.txtar` and `cli.follower_refill_part.txtar` made one backup after twelve enrolments, and needed one and two closed volumes in it. The leader closes at most one every 250 ms, so the count followed the machine's speed. Each now waits until the backup has its volume, as `nightly.txtar` does. No check has changed. **Nobody else has checked them.**
## Confined keys stay in purses

- `audit.TestAConfinedKeyAddsNoKeyAndEndsNoLimitAtAPurse` replaces a test that a confined key leaves the purses, which [it no longer does](gateway-keys.md#purses). It is weaker: that the key revokes no other there is now expected to fail, in `audit.TestAConfinedKeyIsConfinedAtAPurseToo`. **Nobody else has checked it.**
- `web.TestAFirstClosingAfterMidnightHasTheEveningsSales` lets one midnight pass, not two, since a first closing begins with the previous day. It wants the same totals.

## Tests that followed a line's meaning and a region's age

**Nobody else has checked these.**

- The two tests of `migrate` that compare each line with the old release's now leave out its meaning, and what an `exported` or `returned` line refunds, which those releases lack. They already left out its history and name.
- `web.TestTheDailyJobsAreDoneAmongAllTheMembersDuringASplit` wanted "Now". It now wants an age in seconds, and the region not out of reach.

## Memory that was weighed too soon

`httpd.TestWhatABurstLeavesBehindIsCounted` weighed the heap while a hundred goroutines of its burst could still be ending, and more if the test before had left any.
One that ends between the two collections leaves about 5 KB in a pool, which was charged to the connections. With 400 more allowed, it failed by the 500 KB that had been seen.
It now waits for every stream and its goroutines, and every test of `httpd` that weighs memory first waits until no goroutine can run.
The two tests of what is left behind no longer count stacks, which moved by up to 80 KiB a connection, and allow 160 KiB where they allowed 200.
Both still fail if the room is not counted, by 905 and 345 KiB. An independent reader, a model, found them tighter on the heap, and **blind to stacks.**

## Payrolls from a purse, and a raise past a saved lowering

An independent reader, a model, found these as strict as before.

- `later_orders.txtar` and `replaced_purse.txtar` give `--only-here` where a purse pays a payroll. The first also wants the refusal without it.
- `later_orders.txtar` wanted a member's raise to be accepted and to leave her saved lowering. [That let `resend` end the raise](bugs/a-saved-lowering-ended-a-later-limit.md). It now wants the raise refused, the lowering resent, and then both in force.
- `revoke_abroad.txtar` wanted exit 4, "nothing happened", of a revocation that the purse had applied. [That was the bug](bugs/a-revocation-at-a-purse-exited-busy-though-applied.md). It now wants 5.

## The seed that did not recover

`sim.TestANetworkRecoversAfterADiskIsVouchedFor` was expected to fail. Its seed now passes, and is one of the fixed seeds of `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`. The simulation's operator and judge are unchanged.

## The outside check's wait before the first corrections

`debts`, `sales-paid-again` and `sites` broke promise 48 at 2cc492d9, with seeds 3465968277, 3926575300 and 2036668940. The check's keeper, who writes none of the product, judged them wrong.
An independent reader, a model, found the replacement **looser before the first round,** with reason: it excuses any hold that raises `cap_reached`, even where there is room.

Each lifts the fence with no corrections booked, and then wanted nothing pending before the first round. Promise 48 speaks only of the end of the corrections.
The runbook of 5bbbacc2 puts the first round before the lift, asks for no such wait, and says that cargo may stay pending under a cap. Promise 52 needs [the hold](bugs/a-restore-doubles-the-charters-cap.md),
since the restored books cannot know what the lost history took. That release did let such imports in at once, so the hold is a cost, and row 52 now says so.

- Before the first round, every node must count as pending exactly what the restored region says that it holds, and nothing on any other route. If it holds any, its nodes must raise `cap_reached`.
- After the first round nothing may be pending, as before. The rounds, the balances and the audits are unchanged, and so is every other recovery.
- `sales-paid-again` keeps its old wait and its order of events, because the trustees now renew the cap. The new `sales-held` plays it with no renewal.

## The route to other islands

`web.TestARequestToAnotherIslandPassesTheServiceWorkerBy` is expected to fail, since [its fix was taken out](bugs/a-polling-wallet-kept-the-old-pages.md). It makes the same check of the real worker, but starts no nodes. It passes with that fix.

## The door

The tests of adaptive LIFO, head starts and last resorts went with [those rules](needed-hedges.md). The door's model now demands the outcomes that they stood for:
that a stall's backlog holds up no fresh dial and is all answered, and that neither liars nor busy hosts shut out phones behind one address. One demand is gone by design:
a dial no longer goes first after 15 s, since that is what kept a crush from ending. The roll's test wants a silence known in 140 ms, where it allowed 400.
The model's case of two silent nodes went from 4,500 payments a second to the promised 4,000, after it failed with 305 ms. At 4,500 it had passed by its seed: of eight runs, five failed under the rule before.
Its case with a busy host too went from 4,000 to 3,500 when wallets began at the front door, since it then left a backlog. Both were lighter than they had been.
A model wrote these changes. A second put both heavier cases back beside them, as the tests of [an open bug](bugs/two-silent-nodes-leave-no-slack.md).
It also found that `make test` ran none of the model, since the package was built only under the race detector.

## The pacer

The tests of headroom and of the floor of 50 entries a second went with [those rules](yielding.md). Their successors demand a trickle within 150 ms of any pressure, and a pace that fits entries of any cost.
Two demands are weaker by design: one pressed follower may now hold imports to the trickle, and that is eight entries a second where it was four.

A model wrote these changes. An independent reader, another model, found them **looser on the floor.** A node with full cores had lost its case, and a bare majority had only to let one entry in.
No test, old or new, held the pressure for more than a few seconds. A pacer that stopped after five pressed seconds passed every test of bulk, and so did one that gave three nodes an entry a second.
`consensus.TestNoPressureHoldsBulkBelowEightEntriesASecondHoweverLongItLasts` fails on both. It counts what a follower applies in 30 s, under six kinds of pressure. The pacer needed no change.

## The event loop

[The loop](event-loop.md) replaced the sockets that goroutines waited on, and the model that wrote it changed these. A second model read the changes, and restored tests of resets and half-closes, whose mechanisms had stayed.

- `poller`'s seven tests went with those sockets. Its new ones demand that nothing is lost or strays, on each kind of source. No test now runs `nettest.TestConn`, since only fasthttp and `net/http` are given a `net.Conn`.
- `httpd`'s tests of dials go through a real listener, where they used to hand sockets to the server. A stall is an age added to each socket. They demand what they did.
- The three tests that compare requests with `net/http`'s, and the fuzzer, also run through a `Batcher`. The three run on the portable source too.

## A beat's requests

`api.TestOnlyAnAccountsFirstFeedsAreToldAheadOfHandshakes` counted urgent turns, which feeds [now share](beat-of-requests.md). It also demands that all but eight feeds wait as readers.
The test that a pass on offer is taken along only once went with that mechanism. A model wrote these changes, and a second read them.

## The outside check, and a purse that forwards

The judge of promise 33 did not know that from level 4 a purse which has gone home forwards what reaches it, so `hostile` failed on sound books (seed 3876389341).
It now takes a homecoming that follows an emptying one by a single credit, if that is no load and nothing is kept. It does not demand the forwarding.
One model wrote the change, and a second read it against `ledger/purses_recalls.go`.

## Cancels at scale

- The test that a load leaves behind an export whose cancel came too late went with [that rule](cancels-at-scale.md). `courier.TestCancelsThatComeDuringALoadGoWithItAndWinEvenIfTheyAreLost`
  demands that such an export is not paid, even if its cancel is lost, and also that it is refunded by the same drive.
- Four tests of damaged or skipped control demanded that nothing is paid, not even the export that nobody cancelled. It now is, if its parcel was loaded with the cancel.
  They keep every demand, but load the exports before the cancel, so that no label helps. `api.TestDamagedControlHoldsOnlyTheExportThatItsOwnLoadMarked` plays their old order.

A model wrote these changes, and another checked them. The courier's test is as strict as the one that it replaced, and the four keep their assertions.
But their old order was played only with a damaged file. `api.TestNoMishapOfControlFreesAnExportThatItsOwnLoadMarked` restores the rest:
control that is skipped or called forged, an emptied file, and loads by the destination or for another region. It passed as the code stood.

## An approval that the treasury cannot afford

`api.TestOfTwoApprovalsWithFundsForOneTheSecondGoesOnWaiting` failed once on a busy machine. One attempt got no answer and another got `cannot`, so the client said `unknown`, as it must.
The test now sends the same bytes again while the answer is unknown, and demands `cannot` of the first definite one. A model wrote this change, and no other has checked it yet.

## The door without its likely line

The door's tests of order follow [its new lines](one-handshake.md). The model's phones now answer resets as the wallet does, and its resets cost what a drill measured, which is heavier.
The old test of a crush keeps its cheap resets and its 0.8. A new one has the measured cost, and demands a goodput of only 0.7, since it gives 0.76.
Two cases of the table of failovers changed with the wallet: it stands back after two resets, and a scan makes a last attempt. A model wrote these changes. Another read those of the door's tests and model, and found every old limit kept. The table of failovers has had no second reader.

## A hello in pieces, and a patient wallet

`httpd.TestAHandshakeWaitsForACoreAndAStalledOneHoldsNone` waited for three bytes of a hello to have a turn, which they [no longer get](bugs/a-hello-in-two-segments-hid-a-hedge.md). It now stalls after a whole record, and keeps every assertion. A new test has the stall within a record.
The case of the table of failovers that stood back after two quick resets became five, for [the new rules](coming-and-going.md). A model wrote these changes, and no other has checked them yet.

`long_payroll.txtar` demanded that a closed account in a run's second proposal stop the approval after the first had been paid. [That was the bug](bugs/an-approval-paid-part-of-a-payroll-when-funds-were-short.md). It now demands that nothing is paid, and reaches the stop part of the way by a proposal that was declined.

## Everything since dfc6c509, checked

The reader, a model, wrote none of it, and judged it from the differences. **One relaxation was needless, and is mended.** No drill's defaults are lighter.

| Change | As strict? |
|---|---|
| The door's tests follow [its pace](door-and-wallet.md) | **Nearly; mended.** They and the model set the pace directly, so none called `Door.Greeted` any more. `TestLateDialsAreChargedWhatHandshakesHaveTakenButNotForAStall` fails if that does nothing. One order changed by design, and is still exact |
| The door's model | Yes. Old cases keep their rates, costs and limits, and the flood's is heavier. Its phones have only rules that the wallet has, but learn who is absent from the roll itself |
| The drill's phones, and `failover.json` | Yes. Each new rule and constant is the wallet's too, and both play the table. Old cases changed only by hedges 30 ms apart, and bare names keep 50 |
| Standbys' heartbeats; "Live" | Stricter: a first round in half a second, and an expected failure that must now pass |
| `fair`'s heap | Yes. It adds three operations. In half of its 10,000 steps no retired permit is on top, so weights still decide |
| The compaction of a rotten table | The test was wrong: a flush could drop its deletions. Pebble's own compaction may now meet the rot first. One that misses it still fails |
| The table of waits for seals | Weaker by design: in old age a flood's 32nd volume waits too. The next close would have wasted its hashing |
| `consensus`, `flow`, `backup`, `schedule`, `httpd` | Yes: new tests, and new arguments that leave the old cases as they were |
| A flood's late outcomes | Stricter. A failed drain or a skipped parcel still breaks P9, and the money is now judged too. `--where` skips its wait for the nodes only with `--down`, which it used to refuse |
| `network --capped`; SIGUSR1 to a share | Both are lighter, and off unless asked for. A figure from either must say so |
| The courier's adversary; the links' simulation | Yes. Farewells are added, and each old kind must be sent as often. Old stories have no dishes, and keep their delays and their one lock |

These earlier changes had had no second reader.

| Change | As strict? |
|---|---|
| `long_payroll.txtar` (a73df927, dfc6c509) | Stricter. It wants nothing paid, and still has a stop part of the way |
| `recall_after_restore.txtar` (aba02ce2, b17b5643) | Stricter, with six members for two. The count that it dropped pinned [a bug](bugs/a-load-dropped-a-kept-recall.md). It now pauses the link, so no recall crosses before the fire. As before, it judges by what `resend` says, and reads no balance afterwards |
| `follower.txtar`, `backup_overdue.txtar` (466c1491, 8ae43dc6) | Yes. The first change reversed a demand that pinned a bug, and the second made the new one exact. The scripts of that name for the floor and for level 3 changed only in a level and in wording |
| `check/scenario/rolls_left_out.go` (59f1f787) | Stricter. It works out the unpaid rows from the proposals, where it took the command's word |
