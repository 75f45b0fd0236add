# Opening a slice once

## The problem

A tester, which was a model, found three backlogs that took hours where a plain import takes seconds: exports that a restart had stranded,
cancels of exports that a cap held, and a release of held exports among which some were cancelled. Behind the cancels a revocation waited, and a thief emptied a purse.

All three work on exports that lie in archived slices. To open a slice is to hash it again, and if its volume is closed the entry must bring it along.
An entry may do only so much, and a full slice of 130 kB was more than that. So the first record filled the entry, though the next lay in the same slice.

## The options

| Option | What came of it |
|---|---|
| Cut longer bites, with no new rule | Every replica refuses a second record behind a slice of over 128 KiB. It is kept below level 5, where it helps with smaller slices |
| Count the open slice only against opening another | **Chosen** for stranded exports and releases, which go in order. An entry still opens at most 128 KiB and one more slice |
| That alone, for cancels too | The first design. Members cancel in any order, so among 25 slices nearly every request would open another. Dropped on paper |
| Take a cancel's word, and compare its root at the release | It needs no slice at all, but a fork would show weeks later, or never. Dropped on paper |
| Have the proposer bring each export's root | It would open every slice for every bite, so the work would grow faster than the count. Dropped on paper |
| Keep each export's mark as it begins to wait | A dozen hashes for each export of a held flood, though few are ever cancelled. Dropped on paper |
| Keep a slice's marks when a cancel first opens it | **Chosen** for cancels. Each slice is opened once, in any order, and a fork shows at once |

Both are behind `GateSlicesOpenedOnce`. Three changes needed no gate: the proposer brings a stranded export's slice at the first try, the source takes
256 answers in an entry where it took 103, and requests share their look-ups of pieces, refusals and waiting runs.

A wrong guess: a request that opens nothing was first weighed as lightly as a plain cancel. A test refused that, and the profile agreed with the test.

## The figures

They are **from a busy machine**: two regions of five real nodes shared five cores with other work, under a load of 80 to 200 on 32 cores. Each is one run, with 100,000 exports and volumes of 1 MiB.
Bytes and processor time are those of one node at the destination, and include all else that it did meanwhile. The runs from before were stopped early.

| 100,000 exports | Before | After | Written | Processor |
|---|---|---|---|---|
| Plainly imported over a link | | 2.2 s, and 7.4 s more for their outcomes to settle | 19 MiB | 0.34 s |
| Stranded, until all have settled at their source | 832 in 41 s, at 201 kB each | 43 s | 105 MiB | 6.3 s |
| Held and cancelled, until all are refused | 647 in 41 s, at 225 kB each, in order | 35 s, shuffled. Their refunds took 80 s more | 53 MiB | 8.8 s |
| Let in, with a tenth cancelled | 5,597 in 30 s, for 123 MiB | 8.6 s | 33 MiB | 1.8 s |

The plain import was not timed on the older program, and its path is unchanged.

With the two gated rules alone, stranded exports took 69 s and 10.8 s of processor, and the cancels 70 s and 16 s. Bringing the slice at the first try, and sharing
more look-ups, gave the table's figures. The machine's load changed between those runs too.

Counts do not depend on the machine. For 6,144 exports in three large slices, with the gate shut and open:

| | Entries | Slices brought |
|---|---|---|
| Cancelled, in order or shuffled | 6,144; at most 15 | 6,144; 3 |
| Stranded | 6,144; at most 17 | 6,144; at most 17 |
| Let in | 617; at most 6 | 617; at most 6 |

## What stands in the way

The aim was ten times a plain import, in time and in bytes. All three meet it in bytes, and the release in time. Here the cancels took 16 times as long, and
stranded exports 20 times, or 4.5 if the plain import's outcomes are counted as theirs are. A revocation behind 40,000 cancels landed within 13 s, so behind 100,000 it would miss the aim of 10 s on this machine.

No slice is the cause now. On a real store, before the last look-ups were shared, a thread spent 1.6 µs on a plain import, 26 µs to answer about a stranded export and 48 µs on a
shuffled cancel. The source spent 16 µs to ask, 31 µs to settle and 69 µs to refund. Most of that is Pebble's seeks, since each export has a request, an outcome and rows of its own.
To go much further, one request and one outcome would have to cover a run of exports, which changes what crosses between regions.

Members wait behind these entries. The dearest took 41 ms of processor, for cancels that kept a slice's marks, and 30 ms for stranded exports. The three full slices of an entry of imports take about 11 ms.
Local payments' median was 187 ms during the cancels, and 69 ms during the plain import.
