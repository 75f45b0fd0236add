# Overload

> **Since this was written:** [a budget for each account](budgets.md) has been built after all, and has replaced the ration of refusals.

`drill overload` offers three times the peak, with a read for every ten payments, 3% forgeries and random bytes.
Machines and methods are as in [peak.md](peak.md).

## The readers were the collapse

The first goodput was 22,861/s against a peak of 48,000. We expected the forgeries, or the cost of saying busy. A
profile at 150,000/s offered showed neither. Checking readers' passes was 13.7% of the nodes' time, and reading the
ledger for them 0.7%: passes were checked for reads that then queued until their clients had gone. A read went
through the queue for a core three times, and only the later two were behind the gate. And once reads were slow they
outran the client's idle HTTP/1.1 connections, and spilled on to HTTP/2, whose connection loop alone was 16%.

The same loop ruined batches, at 55,664/s of 140,000 offered, and probably one unbatched trial that gave 25,519/s
where its twins gave 48,749 and 52,267. Two changes, in fb46e6f:

- A read with a pass that the node has not seen waits at the reads' gate as a stranger before the pass is checked.
  At most 256 strangers wait, so passes are checked no faster than reads are answered.
- The Go client keeps at most 256 reads with a node, and holds the rest. Payments pass them.

`drill overload --rate 55000 --for 21s --lines 0` on the quiet machine, alternating, every promise kept. The later
commit also has huge pages, which are worth about a tenth, and the larger room below.

| | Goodput a second | Recovery | A node's memory |
|---|---|---|---|
| Before, 94a945d | 12,780 / 24,355 / 27,504 | 1.3 / 0.9 / 1.0 s | 1,104 MiB |
| After, 4551a01 | 50,667 / 53,381 / 51,331 | 1.0 / 0.7 / 0.7 s | 1,122 MiB |

The price is paid by readers: in such a crowd most reads wait, and many are given up. We did not measure the two
changes apart.

## Forgeries

One forgery fails its whole batch, whose orders are then checked singly, so at 3% a batch of 64 is nearly always
wasted. A node now halves its batch at a failure and lets it grow slowly. Signatures are still 27% of the nodes' time
in this drill, against 18% with no forgers. Suspecting the connection that brought a forgery was not built: any till
may relay anyone's order.

## Busy is not free

To say busy, a node must read and parse the request and write an answer, and the client then asks again. To keep a
request waiting costs only memory. The drill's 12,000 connections never fill a node, so we shrank a node's room to
1,200 orders to see it happen: goodput was 48,073/s, against 61,193 with room for all (one run each, on the busy
machine, and busier for the first). The room went from 4,096 orders to 8,192, one for each connection that a node takes.

## What the drill does not show

- The excess waits and is dropped in the drill, as members would walk away. Nodes see 12,000 at the door, not three
  times their peak in requests. A run with 36,000 connections showed nothing, as the drill may open only 20,000 files.
- All its readers share one Go client, and so its limit. Separate clients meet only the node's gate, and those turned
  away cost it a request each.
- Nothing stops well-formed requests that ignore busy from using up a node's time in HTTP.

## Payments that only fill the disk

A ration of accepted orders for each account was considered and not built. Any that lets a payroll or a market's till gateway through, at
thousands a second, lets through gigabytes a day; and refusing payments to oneself only makes it take two accounts. So the nodes name the
heaviest writers, from one order in each 4 KiB, and a person decides. A freeze used not to be enough: a frozen account could still repeat a
cancel, or send for its purse, without end. The first is now refused, and the second was rationed like a refusal.

## The rules in full

[The design](../docs/design.md#overload) has the main rules of version 0.2.0. These are the rest.

**Connections.** A host's further connections go after other hosts' first, but for one turn in sixteen. A full node evicts finished connections, and then the oldest that wait. A wallet whose hedge is reset asks again after a pause.

**Sockets** are polled every 3 ms while more than 100 clients a second are connecting, and otherwise at once (`httpd/poller`). What has come is then dealt with together,
on one thread for each core. At other times a node runs two spare threads, so that the kernel can cut into long work.

**Cores.** The signatures of a batch may borrow an idle core beyond the lower classes' half, unless phones crowd the node or it has lately met forgeries. A borrowed core holds up no payment's turn.
A connection pays in advance for its reading and its cheap answers: first with its handshake, and then with its turns as a reader. Both kinds of turn last until all else that can run has done so.
An order that the ledger decides counts toward no such turn, and officers are exempt.

**The log.** Until their signatures are checked, batches and slices wait by caller. A large request is let in a little at a time. A node that falls behind the bulk lane says busy until it has caught up.

**The rate of imports.** A node keeps 4% of its cores idle, or 15% among phones, and more as its members wait for turns. It spares nothing once the mean wait of payments, sales or handshakes is 25 ms.
One or two of five nodes, if they are followers, cannot hold a flood below 50 entries a second, and nothing can hold it below 4.
