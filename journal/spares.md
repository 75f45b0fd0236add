# Spares

## The problem

Only an amendment could replace a node, and a split keeps the trustees away for weeks. A region that lost a building ran on three nodes until then, one failure from a restore.
A model that tried the product as a new user found one way round: a copy of the dead node's home. That copies secrets, and leaves the old machine's keys good.

## What was chosen

The charter lists up to four spares. The region's log decides a *swap*, three nodes sign it, and it travels beside the amendments. It begins an epoch, so all that a rotation does to old keys happens here too, and consensus changes its members as it always has.
[`charter`](../charter/doc.go) has the format, and [`exchange_swaps.go`](../internal/ledger/exchange_swaps.go) the rules. A model weighed the options on paper. Only the one that won was built, so there are no figures.

| Question | Rejected | Chosen |
|---|---|---|
| How does a spare come to count? | Any three of the nodes and spares sign. Two dead machines and one idle spare then create money | Three nodes of the epoch before must sign the swap |
| | `recover` rebuilds the home from the backup. Backups would hold secrets, and the old machine's keys would never stop counting | |
| How often? | As long as spares last. After three swaps, the machines that are out are a quorum to any peer that has heard nothing, and no rule at that peer can help | Twice, until the trustees name the nodes again. Any three that are left then include one that can open old cargo, so parcels need not be sealed to spares |
| Where does a swap go in the sequence of amendments? | It is one, signed beforehand. Any amendment at sea then forks the charter | Nowhere. An entry with spares keeps two epoch numbers, and the trustees' next change begins the third. So any order of arrival gives one charter |
| | The count of swaps in the epoch's high bits. A voided key's epoch would then compare as newer than the cure | |
| What if an amendment crosses it? | The amendment wins. A routine rotation would put the dead nodes back | Home decides it again in the same entry of the log, and the new keys sign it |
| | Every region carries the swap over. Keys that a rotation had retired could then unseat present nodes anywhere | |
| Who may tell a region of its own swap? | Any courier. Three stolen keys could then shut two nodes out, and a restored region would drop nodes that run | Only its log, or its homes at a restore |
| What if a restore forgets one? | Wait for the backup follower before signing. It may have burnt in the same building | The restart begins an epoch beyond any swap, and a fenced region makes none. So a new epoch no longer tells a cure from a restart: the keys do |
| How does the spare learn of it? | The operator carries a file to it | It asks for news as any stranger may. The swap names the lineage. Its calls also show that it runs, so no swap is wasted on a spare that burnt too |

## What it costs

- The dead node is shut out at once, and not when its successor votes. If a third node dies in between, the old one cannot help.
- A swap that an amendment has crossed needs three of the trustees' nodes to sign it again. With fewer, local payments go on, and cargo waits for the trustees.
- Three retired keys can plant a false swap in a peer's past. True cargo of that epoch then fails there, and is sent again under the present keys.
- If the trustees withdraw a spare that is in service, the charter names the dead node again. The other nodes still refuse it.

## What the judges found

Another model wrote the search, `audit.TestSearchSparesAndSwaps`, from the specification. After each move a thief tries every key that is out of service or not yet in it.

| Found by | Fault | Mended by |
|---|---|---|
| The search | **A second quorum.** The limit of two counted only the trustees' nodes. A spare was swapped in and out, an amendment at sea named it as a node, and three machines that were out had a forged payment credited | Counting spares too |
| The search | After a spare had died too, a crossing amendment seated that one again, and not its successor | Following each place to its last holder, over all the region's swaps |
| The search | Retired keys planted a swap on top of one that was never signed, which nobody else could verify | A signed swap needs a signed one before it |
| The simulation | A node with an emptied disk heard of a crossing amendment, and took the dead node's key again | Its home's list of departed nodes outranks the charter, for a node that was swapped out |
| The simulation | [A restore seated a dead node](bugs/a-restore-seated-a-dead-node.md), since it decided a crossed swap again in another order than the lost log had | Taking all that was signed first |
| The simulation | [A spare that led kept a crossed swap unsigned](bugs/a-spare-that-led-kept-a-crossed-swap-unsigned.md), since a node that was behind refused it | It hands the lead over |

The search at first demanded that a machine which was out never be named again. No rule can keep that when the trustees withdraw the last holder of a place, so its author narrowed it.

## An independent test

A model that wrote none of this followed the manual twice, on three regions founded by hand, each with a follower. The nodes were processes on one machine, with no second devices. Eight members paid from the command line throughout, some 20 times a second.
With all links cut it swapped two nodes, started the old machines again, and killed two more. The first run had boats, a relay, interrupted swaps and both alarms. The second had a suspended treasurer, a wallet in Chromium, and a crash of the last three nodes.
All 4,886 and 10,653 payments were confirmed, 3,326 and 6,871 of them exports. After the heal each was once in its payer's statement and once in its payee's, and the audit was exact. Each time, a phone that was revoked at a purse spent there no more, nor at home once that had heard.

| Found | Done |
|---|---|
| [`status` called a working region down](bugs/status-took-swapped-nodes-for-the-region.md) | It asks the spares that serve |
| `amend` named a dead node again from an old roll, though its charter knew of the swap | It refuses |
| By hand, `init region` gave a check code for a spare that was filed as a node, and `init join` and `init found` took a spare for a successor | Each says what to do |
| `swap_unsigned` was less urgent in `status` than in the manual | A test compares every alarm |
| `approval list` said that nothing had been proposed, once the proposer was suspended | It says whose proposals it lists |
| The manual did not say how to avoid [three old machines](bugs/three-old-machines-sign-where-no-news-has-come.md) | It does |
| A spare that died in the last eight seconds is still swapped in, and `status` does not show whether idle spares run | Left as it is |
