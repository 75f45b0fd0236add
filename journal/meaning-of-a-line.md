# The meaning of a line

Five programs guessed from memos whether a line was a sale, a refund, a request or a purse's load. Models acting as testers showed that they disagreed, and gave wrong sums.

| Option | Verdict |
|---|---|
| Store the meaning in each posting | A change of format, which old lines would lack. Built [at level 4](#from-level-4-a-line-keeps-it) |
| Work it out from the posting alone | Cannot tell a load from a payment to a treasury, or what a refund gives back. Not built |
| Read the books as the line is served | Chosen, in `internal/api/member_meaning.go` |

A payment received needs no read on a feed, unless it is the member's own money. An export, a correction and a refund received each need one or a few.
At first the cost was not measured, and it was high: [sales waited behind a flood](bugs/sales-waited-behind-a-flood-if-the-trader-had-a-purse.md), and [refunds held up everybody](bugs/one-members-refunds-held-up-everybody.md).
So a node remembers what it took from a slice, and what a refund gave back. A memory alone was not tried for feeds, since each would still have taken the store's lock during a flood.
If the answer is in a volume out of reach, the line goes without it, since an old volume must not stop a feed.

Equal rows of one order are counted from the last. Counting from the first was the first idea, but earlier releases took a bare order id for the last row, so requests that they had met would have opened again.

Adding up what is left of a payment is still written twice, in package `mistake` and in `lib/mistakes.js`. Neither reads a memo.

## From level 4 a line keeps it

To read the books as a line is served made a line depend on other volumes, so [a refund named no payment until a refill](bugs/a-refund-names-no-payment-until-a-refill.md).
A model drew up the design, and another built it. The flood posts 30 million lines, so a plain payment's or import's could not grow.

| Option | Verdict |
|---|---|
| A purpose byte on every line | A byte more on each of the flood's lines. Not built |
| Two spare bits of the line's tag: one says that it keeps its meaning, and one that a note follows | Chosen. A plain payment has no note. A load's is 7 bytes and its length, and a local refund's about 24 |
| Count a payment's later equal rows as its refund is applied | Up to 1,000 reads in the log's turn, perhaps of a closed volume. Not built |
| Count them as the order is paid, and note that on the rows that have any | Chosen. A refund copies it, by its exhibit if need be |
| Refuse to serve an older line without its volume, as the design had it | Nothing marks a volume as given up, so a lost one would hide later lines for ever. Such a line says `incomplete` |
| Give every line its `EndToEndId` in the API | A hash and 48 bytes for each line of a feed. A page says where level 4 begins, and the statement works the ids out |

`BenchmarkFlood`, with 3 million imports on four busy cores, took 389 to 527 ns for each before and 310 to 522 after, in three alternate runs. That is noise.

The deep audit works each note out afresh. At first it held only that no line lacks the mark after one has it, and the test that changes every field found that the first could lose it. It now goes by the activation too.
Corrected lines keep nothing, since their meaning is in the hot state. The readers of the books stay, for older lines.

A till counts its references from a random start. A bare count would repeat itself if the browser's storage were put back from a copy, and the till would then take an old payment for a new sale's. So the count also keeps up with the clock, by one in ten seconds.

## What a tester found

A model that had written none of this tried it on real nodes. It found two regressions, both mended.
Webhooks that spoke only HTTP/1.1 shut out a shop that takes only HTTP/2. And the search for the first wallets' ids refused a sale whose payment had been refunded, which level 3 took.
A receipt does not lead to its payee's line, so the proposer now looks among the lines of which just that sum was refunded. A search by time was not built, since a clock can be put back.
