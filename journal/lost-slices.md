# Settling exports whose slice is lost

An export that waited under a cap, or was stranded, could be answered only from its archived slice. If that volume was lost everywhere, [it stayed pending for good](bugs/exports-in-a-lost-volume-never-settle.md). These designs were made and weighed by models.

| Option | Verdict |
|---|---|
| The source cuts the slice again, and it stands in by its hash | Tried earlier. It worked until the stream had grown by one export, since the hash covers the checkpoint |
| The source sends the records again, to be matched with the kept roots | The first choice, and the only one that delivers a waiting payment. Not built. Sources, links, relays and drives all drop what a statement acknowledges, so each would need an exception, besides a new request. The control stream cannot carry them instead, since a proof needs settled neighbours, which no entry may read |
| A new control record asks the source to cancel what is lost | Needs the whole network's switch, and a new rule in the source's audit. Payers would be told that they had cancelled |
| **The destination answers from its hot state** | **Built.** Nothing new crosses between regions, and the source's rules are as they were |

## Why the hot state is enough

An export that has arrived is refused, waiting or credited, and rows say which. The slice was needed for three things only.

- **The amount,** for the tally of refusals that statements compare. A cancel request gives it. For the rest, each waiting row now keeps a tally of its own.
- **A root for the outcome.** The root at the slice's end was always kept, and an outcome may be judged under any root at or above its exports.
- **The top-up that a grant answers,** which must end or none is asked for again. The waiting row lists those.

The refusal uses the verdict `overflow`, which payers read as "there was no room for it there". That is why it waited, and a new verdict would have changed every client.

A proposer names what is lost, by an empty exhibit or in a release. One who is wrong can only send back a waiting export. Nothing is credited on its word.

## What it gives up

A cancel's root is not compared with the lost slice, as for one that comes before its export. A repeated credit does not say whose purse was paid.

## A source that was restarted too

It may ask about [another history's export](bugs/a-credit-in-a-lost-volume-stays-pending-at-a-restarted-source.md) at the same index.

| Option | Verdict |
|---|---|
| Answer under the kept root, and let the source ignore one that it lacks | The request is used up, so a refill settles nothing |
| The source asks again in the same words | The two would ask and answer for ever |
| The destination remembers whom it has answered | A payer's own cancel is a second request too, and would wait though the export had settled |
| **The source asks again, and says that only the slice will do** | **Built.** Neither side keeps new state, and the destination no longer searches the charter for who was restarted |

A region sends nothing that its follower lacks, so a source that is restored from the follower's copy has the kept root. So has one that was cured of a theft, unless the thief's exports share the slice.

A second model read this, and found no way to settle an export wrongly. Each outcome draws at most one request, and an honest answer to that draws none.
But a source asked again from its activation on. So a thief of a peer's keys could have had it write record 16 to nodes of 0.3, which would then read no more of that stream.
Such a credit now waits until its source has heard of the switch.

## On real nodes

A tester, which was a model, found no payment lost or doubled. It removed the volume from four nodes (the export was delivered), from all five, and from a restore's backup, and also upgraded from 0.3 with exports waiting.
With both regions restored, two of three credits stayed pending until `backup refill`, and then settled.

It found two ways to a refund that the manual did not give. Any new cap sends back what waits in a lost slice, even if it has no room for it. And a volume counts as lost while its only two holders are down.

It weighed a cure for the open case: answer under the kept root, and let the source ignore a root that it never had. The request would then be used up, so a refill could no longer settle it. The second request, above, mends that. It has run on ledgers, and not on real nodes.
