# Recovery by hand

> **Since this was written:** [a review](review-examiner.md) went further. What the treasury pays for a member is now a debt that repays itself.

Four faults were reproduced in what people do after a region is lost. `backup salvage` read the store and not the log, and so
replaced a good backup with an empty ledger. The runbook's rule for corrections doubled an export that was still on a boat:
members held 230 of 200. An open till went on from a line's number that the restored region had given to another line. And an
order that named a future generation, or a cap that came late, was carried out when it should not have been.

## Why the checks had missed them

The simulation restored a region only once everything had settled, so no boat was at sea. It then booked whatever difference
the audit showed, to the treasury, and asked only that the total be right. The runbook's rule was prose, and no test followed it
further than one line that the test's author had worked out. The script for salvage started and stopped the node first, which
flushed its store. No reader was ever open across a restore, and every order in every test was submitted in the order in which it was signed.

## Corrections

The rule said to count an export only if its destination had credited it. That is true only once the destination can credit no
more, which is when it has applied the amendment that closes the generation. So the evidence has to be the destination's word
after that amendment, and it has to be complete, since it must prove what was not credited.

| Design | Why not |
|---|---|
| Read the statements | They have sums, and no payers |
| Read every other region's backup | Unsigned, and shows each region's whole history to another |
| Hand back the slices and outcomes that were already signed | They prove what happened, and not that nothing else did |
| Have the ledgers repair each other over the streams | A peer could then move members' money with no trustee looking |
| Sums for each account | Right only when nothing is in flight, which needs the fence down first |
| **Each region signs a list of its closed trade, and the two lists are compared** | Chosen |

A first plan drafted plain changes of balance. That fails in three ways. Two drafts from the same evidence are both carried out. After
a fork, balances move while the trustees sign, so a draft that takes exactly what is there is refused. And a second restore, at either
end, cannot tell what the first one's corrections stood for: the source of an import that had been put back would refund it as
stranded. So a correction names its export, the ledger remembers it as if it were the export, and the ledger decides what can be taken.

Local payments leave no trace in other regions, so a payer may lack what they exported. The treasury pays, and its history says
for whom. It also pays for someone whose stranded export will come back only once the fence is down. The cooperative must collect that.

The first version took any slice that verified as proof of a charge. The cure for stolen keys leads to the same step of the runbook,
and there it would have charged members for a thief's forgeries. Void keys now prove nothing. The price is that after a rotation
and a restore, the trustees must say `--unproved`.

A confirmation lists the pair's whole history, because a region that forked does not know where. It is about as large as the slices
that the region has received from that peer, and `corrections` holds all of them in memory. Nobody has measured it beyond 4,196 exports each way.

## Salvage

The log's commit index is written late, so the last acknowledged payments usually lie beyond it. In 337 simulated runs, 841
of 975 disks salvaged after a power cut held proposals that they did not know to be committed. Leaving those out would lose what
members had been told was paid, so they are applied. But a deposed leader's last entries may have been overwritten elsewhere, and a node seeded
with them would differ from its living region for ever. So a salvaged backup names no voters, and can only begin a new lineage.

"Better" has no meaning across lineages, where a rehearsal has the higher numbers. `backup make` replaces only its own lineage's
older backup, and salvage replaces nothing.

## Cursors

Numbering lines from a higher base after each restore would have needed nothing of clients. It would also have broken "1, 2, 3",
on which feeds and the checker rely to see a gap, and changed what a refund signs. So the history has a name beside the
number, as a mailbox has in IMAP. The name is the generation and not the lineage, because a fork reuses numbers too.

The fence's number was a date. Once the region's time could resume from a backup's, two restores could draw the same one, so it now comes from the lineage.

## Orders out of turn

| Order | If it comes late or twice | Now |
|---|---|---|
| Cap | Undid a newer cap | Names the cap that it replaces |
| Recovery | Gave the account back to a phone since lost | The same |
| Issue, amendment | Numbered already | |
| Invitation, withdrawal, closing | Cannot be undone, or is refused | |
| Correction of an export | | Refused the second time |
| Correction by hand, loss | Two drafts meant as one are both booked | Not mended; the runbook warns |
| Thaw | Undid a later freeze, if its registrar sent it again | Names the freeze that it lifts |

Caps and recoveries were at first dated, so that they could be drafted during a split without knowing the last one. A draft
could claim a future date; [the examiner's review](review-examiner.md#the-second-round) tells what took the place of dates.

A restore does forget caps, and the fence used to refuse a new one, so imports came in before it could be set. It now lets caps through.

## What the simulation does now

In a quarter of runs, a region is lost up to three times over, or several are in turn, with orders in the log, purses and allowances in use, and drives at sea.
Each comes back from any backup that it has made, or from one of its disks. The trustees correct with whichever confirmations there are, and
again at the end. The judge sums the lines of both regions' histories for each account, and matches no export with another.
In 387 runs that all had this act, with 3,582 corrections, it found nothing that the smaller tests had not. It never charged a payee,
which needs a fork at just the right moment; `audit.TestCorrectionsAfterAForkTellTwoExportsAtOneIndexApart` covers that.

One planted bug survives the simulation, and is caught only by a test of `audit`: crediting an import that is still in flight at its source.
By reading, the balances end right even so. Either the stranded export is then answered as imported, or it is refunded and the last round of corrections charges the payee.
