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
