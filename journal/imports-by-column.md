# Imports by column

**The problem.** An import cost a node about 1,600 ns with memos and tills, against a floor of some 270. Beside phones a flood took 92 to 191 s.
A model's trial, on throw-away code, reached 850 ns. It had no migration, four tests failed on it, and its short cut did not take drawn numbers.

## What no drill had measured

Every drill numbered its accounts from 1. Real members' numbers are drawn, and each was found by bisection, five or six times for one import.
With drawn numbers **the real cost was twice the measured one**, and the largest gain below is a hash table that the trial never looked for. The main job's drills now draw their numbers.

## Each change by itself

`go test ./internal/replica -run - -bench Import -benchtime 1x`: 10 million imports to 300,000 drawn accounts, half with memos, one in a hundred refused.
It screens a fifth of the slices, and has no log, network or tills. Twelve builds ran at once, three times, each on one core of a very busy Xeon, with files in memory.
Runs of one build differ by up to a fifth, so a step of under 40 ns is not proved.

| Each on top of the last | Commit | Processor, ns for an import | An entry of 12,288 applies in, ms |
|---|---|---|---|
| Before | | 2,386, 2,220, 2,284 | 22.6 |
| Drawn numbers in a hash table | ca5bb6a3 | 1,166, 1,013, 1,142 | 8.0 |
| Ordinary payments credited from the columns | 83a96a4a | 1,024, 856, 974 | 5.7 |
| Short lines, and marks | ae661ceb | 875, 711, 846 | 4.1 |
| Leaves written where they are hashed | b1b05f4e | 853, 760, 828 | 4.2 |
| A screened slice is not hashed again | 4e6af302 | 785, 759, 778 | 4.1 |
| Seals wait for the next volume | 4e5c1c66 | 791, 771, 753 | 4.7 |
| The archive hashes only a header | a0fea0e6 | 734, 725, 749 | 3.9 |
| [Balances saved while a volume fills](closing-volumes.md) | 33145320 | 772, 755, 767 | 4.0 |
| *The last, without short lines* | | 883, 899, 851 | 5.3 |
| *The last, without marks* | | 829, 804, 785 | 4.5 |

The leaves and the seals show no gain beyond noise here. This benchmark's state is small, so the hashing that seals wait with is cheap; the trial's profile gave it 80 ns.

`make cost OF=Certificate`, for five real nodes on four busy cores, with drawn numbers and in turn. The new build has other work of the same days in it too.

| µs for a certificate | Before | After |
|---|---|---|
| Plain | 13.1, 11.0 | 6.1, 5.2 |
| With memos and tills | 16.1, 12.7 | 7.9, 7.9 |

The trial's own benchmark, with numbers in order, went from 607 ns to 534 by columns, to 404 with memos left in the slice, and to 297 with everything.

## The short cut, and the rules

The rules of an import stay in `decideOne`. The short cut only recognises payments that no rule can touch, and asks the same questions about room of their sum.
`TestOrdinaryImportsLeaveTheBooksAsIfEachWereDecidedAlone` plays random backlogs both ways. We took seven of the short cut's conditions and steps out in turn, and it failed each time.
In the store both ways end in one function, so the bytes of history do not depend on which was taken.

## A memo stays in its line

The trial left memos in the archived slice, and gave the line four bytes that point there. We kept the memo in a short line. Most of the trial's gain came from writing no cause for each memo, and that we have.

| | Memo in the line (kept) | Memo in the slice |
|---|---|---|
| ns for an import | 772, 755, 767 | 771, 724, 702 at best: a build that only cut each memo to four bytes |
| Pages read for a line with a memo | 1 | 2 |
| A payment that waited under a cap, whose slice is in a closed volume | Like any other | Needs a second form, or its line is lost with that volume |

An old region waits for its disk, and not for 40 ns. For the same reason a line's cause is now written again in each page. A home screen of sixteen lines was up to 32 pages, and is at most 16.

## Marks

An account's row was rewritten at every 64th line, and in an old region had first to be read. The trial wrote it at every 512th, with bare skip pointers between.
A search by date then read 512 lines at each end, and its test failed at 46 pages. Our marks carry their strides' times, so the tree is the same and only its foot has moved. That test passes unchanged.
A mark only leads backwards from later lines, so old volumes can leave without taking newer lines' index along.

## Not built

- **Hashing pages sixteen at a time.** By the profile it would save about 25 ns, and only with AVX-512. It changes a volume's root, which seals, backups and repairs all check, and old volumes would keep the old one for ever.
- **Claims and early cancels in memory.** Looking them up is about 45 ns, mostly blocks that a flush has just made cold. The trial's gain was within its noise.
- **A home screen in one or two reads.** The last sixteen lines of 300,000 accounts are 170 MB, too much to save at each close. They belong in a file of each node's own, filled as screens are read, which needs no change of format.
- **A fixed width for drawn numbers in leaves** was tried: 224 ns against 222, in `certificate.BenchmarkBacklog`.

## Where the time goes now

One profile of five nodes in a pooled flood, at 1,030 ns: verifying 27% (SHA-256 is half of that), crediting and posting 17%, looking for forks 10%, Pebble's flushes and compactions 8%, checkpoints' signatures 3%.
The floor of 270 ns is not reached.

## Fewer entries

The leader paces bulk entries by count, so each that is wasted is drain time. A model counted them, with a throw-away line in the replica, in
`drill flood --scale 0.1 --days 84 --rate 50 --seed 1`: 12 million imports, which would fill 977 entries. The machine was too busy to time them.

| Each on top of the last | Entries of slices | Slices that failed for want of an exhibit |
|---|---|---|
| Before | 1,726, 1,729 | 271, 277 |
| Screening foresees exhibits, and a batch merges them | 1,484 (one run) | 18 |
| Control records are weighed by the books | 1,435, 1,435 | 36, 21 |

**Exhibits.** A slice under a checkpoint that lies within a closed volume failed once, and went again alone. Screening now names what it will be compared with.
If that volume closes afterwards, the slice goes through the queue again. The entry has no new form: a flood of this size, upgraded midway from 82d4b407, kept every promise.
An exhibit weighs as much as a slice of its size. It is hashed to its root twice, which is the price of hashing only headers, so that weight is somewhat low.
Control records that want exhibits still go again alone, since they may want many, or call some lost.

**Cancel requests.** One that can reopen nothing weighed 32 and now weighs 8. It took 6.8 µs in one run of `BenchmarkImport`, in which an entry of about 4,600 took 4.3 ms.
The archive that a request would reopen weighed nothing, and now counts. The ledger's own bound on a slice is as it was.
The gain is small, because a bite of 512 requests really is an entry's work.

**What is left.**

- About 200 entries hold only cancel requests, and some 90 of those only duplicates: two drives bring the same requests through different nodes at once. Screening each bite again was not tried, as the two would go on in step.
- Most other entries are full by weight, with fewer than 12,288 imports. Where two drives overlap, slices are cut to what is fresh, and average about 2,800 records.
  Each still weighs 512 for its checkpoint, claims and search for forks. By the profile above that is near its cost, so we left it.
