# An audit that carries on

**The problem.** The deep audit replayed all of history each time, and checked every signature again. Its cost grew for ever, and it is
what `backup verify` runs each night.

| Design | For | Against |
|---|---|---|
| Replay everything, but skip the signatures under a seal already checked | Ten lines | Still grows with every payment |
| Begin from the ledger's own state at the seal | Nothing to keep | The audit would believe the books that it is there to doubt, and that state is kept only as a hash |
| **Keep the audit's own state at the seal** | Only new history is replayed | That state must be written down whole, and the audit looks ahead |

Only the third was built.

**Looking ahead** was the hard part. Before it replays, the audit reads the accounts' rows, what peers were told of keys, and what they said
of purses. All three are longer next time. So they are read afresh, and the bookmark says how much of each the history had used up. Two
fields had to change for that: a purse counted its recalls down from the archive's total, and an account remembered having a purse
only if that region would later be told something.

**Ids** need all of history, since the audit does not trust the ledger's index. The bookmark keeps eight bytes of a salted hash of each order.

**A bookmark blames nobody.** It is used only if the label of its volume is in the books, and a label stands for all history before it. If an audit
that carried on finds anything, the bookmark is dropped and the audit runs from the beginning. A mistake in this code could therefore
only miss something. Against that, a test stops the audit after each event of every story of wrongdoing, saves and restores it, and compares the two
field by field, by reflection. A field that someone adds and forgets to save fails that test once any story sets it.

## Measured

`backup verify` on [the same backup](backups.md#measured) of 1,540,000 orders, once each, on a crowded machine:

| | Orders replayed | Seconds of CPU | Seconds |
|---|---|---|---|
| `--from-start` | 1,540,041 | 46.1 | 13.5 |
| From the night before | 102,704 | 6.5 | 5.1 |

The bookmark was 1.1 MiB of state and 11 MiB of ids.

## What still grows

- The whole backup is still read and unpacked, and `audit --deep` still fetches it, because a refund or a returned export may name any old line.
- Each run sorts the eight bytes of every order, and reads all control records again, in both directions.
- The row of a pending export is compared with its order once. A later change to it is not seen until `--from-start`.
