# What a forgotten export tells its source

## The problem

A restore forgets exports that other regions have credited. Corrections charge their payers again, but three things stayed forgotten:
[that the id was used](bugs/a-forgotten-export-signed-afresh-is-paid-again.md), [that the delivery made room under the cap](bugs/corrections-filled-a-cap-with-balanced-trade.md), and [that a recall was obeyed](bugs/a-recall-obeyed-again-takes-a-later-gift.md).
The first designs were made by a model, on paper. Another model wrote the searches that judge them.

## The id

| Option | Result |
|---|---|
| The id's hash in `Sale` | Built earlier. The destination keeps a row for each, so an import took 14 to 22 µs in place of 0.5 |
| The hash among an export's details | Not built. Every export would leave the columns, for the path that reads a whole record |
| **A fifth column of four bytes, which the destination only archives** | Chosen |

A slice has version 6 only if it holds such an export, so cargo from before the switch keeps its bytes and still lands.
The hash comes back in confirmations and in corrections. A correction that credits a payee keeps it too, in case the source forgets next.

The corrections may take weeks, and until then nothing knows which ids were used.

| Meanwhile | Why not, or why |
|---|---|
| Take the order, and settle a duplicate later as a case | The payee may have spent it |
| Take an id that is dated after the restore, as all our clients' are | A clock that was ahead pays twice, and no other rule depends on an id's date |
| **Answer `unreconciled` to any order that would send money to that peer** | Chosen. Imports from it already wait. Local payments go on, and a purse can still go home |

That is the real price: a restored region that is also cut off cannot queue payments abroad. `reconcile --reconciled` ends the wait, at the trustees' risk.
Some forty tests paid abroad between a loss and its corrections, and now use that override. Sixteen families of stories are played at level 3 too, where such payments still happen.

A used id is answered `before_restore`, with `corrected`. We first chose `id_conflict`, but that is a refusal, and a refusal says that nothing was paid.
A new id is turned away by chance once in 2³² for each export of its payer's that was ever forgotten. Nothing is paid then.

### What it costs a flood

The Go benchmarks, run alternately on 82d4b407's code and on this, with a hash in every export. The Xeon was shared and overloaded, so the times are rough.

| For each certificate | Before | After |
|---|---|---|
| Bytes in a full slice (`certificate`, `BenchmarkSlice`) | 7.04 | 11.06 |
| Bytes of a lone certificate | 928 | 933 |
| Bytes kept, and written (`store`, `BenchmarkFlood -imports 3000000`) | 28, 40 | 32, 44 |
| ns to cut: median and range of five runs | 138 (130 to 142) | 156 (130 to 183) |
| ns to verify | 174 (163 to 190) | 158 (117 to 199) |
| ns to import, rules alone (`ledger`, `BenchmarkImport`) | 104 (72 to 107) | 106 (94 to 133) |
| ns to verify and store (`BenchmarkFlood`), in two runs | 458, 549 | 550, 591 |

So 30 million certificates are 332 MB of cargo in place of 211, and 120 MB more on each disk. A hash cannot be compressed.
A plain leaf still fits one block of SHA-256, and the changes in time are within the noise, though the whole flood was 8 and 20% slower in its two pairs of runs.

## Room under the cap

The paper design had the reconciliation state the room. But a draft is made from confirmations, which know no more of the counts than the books do.
The earlier attempt failed because a correction had no date. The export has one, under its own region's signature, and so the correction now carries it.

A charge makes room only if its export is later than the start of the present count. A renewal that the restore forgot is applied again afterwards, so it is later than all that was forgotten, and nothing makes room.
That stops the first of the two ways in which the earlier attempt passed the cap. The second was a forgotten `cap` order. The books then go on with the count before it, and the net inflow of that whole count stays within the cap.

At first only a proved charge had the date. The search found `older:1 runbook older:2`, where the peer holds the export only as a correction, and has no proof. So corrections keep the date, and confirmations give it.
A longer search found a credit that came after the pair was reconciled, when the peer's next restore brought back what both had forgotten. So a dated correction counts whenever it is booked.
The adversary then forged an export dated after the year 9999, which made the trustees' order unreadable. The field now takes any date.

## A purse that was sent home

It forwards all that reaches it until its next load. Before that load, then, a repeat of the recall can take nothing that would have stayed. After it:

| A repeat, at a purse that has been loaded since | Why not, or why |
|---|---|
| Skips it | The holder cannot tell a repeat from a first hearing. If the forgotten homecoming never left, the recalled money stays abroad |
| Takes the ended trips' loads, less what corrections show went home | If she had spent some of them, it takes as much of the gift |
| **Leaves the later loads, and what the purse was paid after them** | Chosen. A payment counts towards the newest trip. While sweeps wait for corrections, which come in any order, all payments do |

The same rule spares a gift when a load merely overtakes its recall, with no loss at all.
A purse that its holder empties where it is held forwards too, since the wallet sends that order whenever it can. Forwarding stops if home refuses the money, or the two regions would pass it back and forth for ever.

## What a tester found

The tester was a model, on real nodes and in Chromium.

| Found | Cause, and remedy |
|---|---|
| A refund abroad was answered `unknown` for the whole wait, and the till said that it might have gone through | A refund of an import is proposed twice, the second time with its exhibit, and any rejection of that is unknown. The node now gives this one before it proposes again |
| A wallet and a plain phone said that nothing was paid, of a sale whose id a correction had used | Only the command line read `corrected`. They now say to ask |
| A plain phone's payment in doubt could be neither made nor called off, and barred her local ones | It now ends with "Ask the office" |
| `status` called the region healthy | The alarm `unreconciled` |
| A payroll's preview saw no obstacle, though any part with a row abroad would be turned away | An account's summary names those regions, and no part is sent |
| A credit that a correction took back still used room, in 1 of 1,000 stories | It is taken off the count, as a charge is |

It also read the clauses that had been loosened. A forged load may stay only if the recall came before the cure, and gifts no longer excuse anything there.
Only rollbacks excuse an excess over the cap, where restores had counted too. But another story in that thousand showed that two regions can both forget the payments which made room for credits that stand.
No ledger can prevent that, so the oracle then demands only that nothing more comes in.
The outside check's `sales-held` has its refund again, and demands that it is told to wait.

It also traced a failure of the migration's deep audit, which had vanished when migrations moved to level 3. At level 4, the refund of a payment from before the opening was still called `unordered_entry`.
Its line keeps the payment's amount, and its certificate does not, since that payment has no mark. The audit now takes the amount from the payment's line.

## What the simulation found

Seed 7051475253011404247 let 195 in under a cap of 40. The lost history's clocks had run ahead, so its forgotten payments looked newer than a cap that was set after the restore, and made room for 4,282.
Dates from two histories cannot be compared. The first mend let a forgotten payment make room only while the count awaited its corrections.

## A second reading

Another model read that mend and the two judges.

| Read | Found | Done |
|---|---|---|
| The mend | [Too loose after a renewal, and too strict after a peer's restore](bugs/fast-clocks-made-room-under-a-renewed-cap.md) | Indexes place an export in a count |
| The simulation's count | It took off any credit that was undone, even one from before the count | It takes off only what it had counted |
| The oracle's excuse for two regions that both lost history | Wider than the need. With no excuse at all, 3,000 random stories passed, and only the kept one failed | It needs a round that was cut short, or a peer's second loss |

"No ledger can prevent that" was too strong for the kept story. A round books its credits first, 1,000 corrections to an order, and the peer was lost between the credits and the charges.
Charges first would close that, but would overdraw payers whom the credits fund, so the order stays. A credit that both forgot, and that a peer's second restore brings back, cannot be foreseen.

A third model read those two judges. Each fails whatever it failed before: the simulation takes off fewer credits, and the oracle's new excuse implies its old one.
