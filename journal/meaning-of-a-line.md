# The meaning of a line

Five programs guessed from memos whether a line was a sale, a refund, a request or a purse's load. Models acting as testers showed that they disagreed, and gave wrong sums.

| Option | Verdict |
|---|---|
| Store the meaning in each posting | A change of format, which old lines would lack. Not built |
| Work it out from the posting alone | Cannot tell a load from a payment to a treasury, or what a refund gives back. Not built |
| Read the books as the line is served | Chosen, in `internal/api/meaning.go` |

A payment received needs no read on a feed, unless it is the member's own money. An export, a correction and a refund received each need one or a few.
At first the cost was not measured, and it was high: [sales waited behind a flood](bugs/sales-waited-behind-a-flood-if-the-trader-had-a-purse.md), and [refunds held up everybody](bugs/one-members-refunds-held-up-everybody.md).
So a node remembers what it took from a slice, and what a refund gave back. A memory alone was not tried for feeds, since each would still have taken the store's lock during a flood.
If the answer is in a volume out of reach, the line goes without it, since an old volume must not stop a feed.

Equal rows of one order are counted from the last. Counting from the first was the first idea, but earlier releases took a bare order id for the last row, so requests that they had met would have opened again.

Adding up what is left of a payment is still written twice, in package `mistake` and in `lib/mistakes.js`. Neither reads a memo.
