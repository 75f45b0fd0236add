# Two officers, long payrolls and mistaken payments

One treasurer emptied a treasury with one command. A payroll had at most 1,024 rows, all local. A mistaken payment could be undone only by the trustees.

## The limit

It is the members' [daily count](stolen-phone.md) on the treasury's own row, and the registrars' second signature. The deep audit knows which charter was in force at each of the treasury's orders, so it repeats the rule exactly.

| Question | Chosen | Not chosen |
|---|---|---|
| Who is the second | Any other treasurer or registrar | Treasurers only: the runbook's roll has one, so every region would have had to appoint another before the switch |
| Whose count | The treasury's | Each treasurer's: the bound would grow with their number, and need a new table |
| A standing allowance | Its whole cap, when it is set | Each top-up as it leaves, as for members. The allowance would have to remember who signed it, and the history does not say which charter was in force at a top-up |
| The default | A 25th of the cap on inflow | A fixed sum, which means nothing in an unknown currency. A required flag, which breaks every founding script |

The price of the third is that one treasurer can save up allowances and have them drawn together. He has still taken only the limit for each day, and it goes to another treasury.

## Where a proposal waits

These were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| A file, as the trustees' drafts are | Nothing waits in the console |
| A mailbox on each node, outside the ledger | A second kind of storage, with its own quota, and a merging of five nodes' answers |
| The refused order itself, which a second order approves | An order would take effect by what another says. The audit and the officers' shared ids would both need the rule |
| Keep a lone order as "not now" | A rejection would write, and a treasurer who was told no could be paid a week later |
| **An order that only carries other orders** | Chosen. The ledger keeps one index row, and no rule about money reads it. Each state is worked out by the API from the receipts |

To decline needed nothing new either. A draft's id takes two officers however small its order, so sending it with one signature records a refusal, and an order has one answer for ever.
Using up its id would not have done: each officer has ids of their own, so the second could still have signed.

The index was first a row for each proposal, by date. One treasurer could then have made his colleagues read millions, for a week after his dismissal. It is now a ring for each treasurer, and only those in office are read.

A refusal for want of approval had to be kept out of "covered" payments, which no run of refusals holds up. Otherwise one treasurer could have filled the disks with refused payrolls.

## Payrolls

A note of progress on the clerk's machine was rejected for the reason in [files that people save](files-that-people-save.md). Two things make a run safe to repeat: the history says which rows were paid,
and each part's id follows from the file, so that an order in doubt and its replacement collide. The file is divided before anything is known of its rows, or the parts would shift between runs.

Ids came from the payer's signature, so two treasurers had different ones. A treasury's now come from its first line, which payees cannot see.

Earlier payments were compared order by order, to tell next week's undated allowance from a repeat. A row for another island is an order by itself, so it would always have been a repeat. The ids now carry the run, and runs are compared.

Resuming without being asked was rejected: a file whose invoice number was corrected looks just like one that was cut short, and would pay that invoice twice.

The history is wrong in one case. After a restore, a forgotten row for another island shows as due, though its payee has the money. The correction names no payee, and in a split comes weeks later, so the person is asked.
The first try took the fence's number for the restore's date, which it is not. The generation in an export's index serves instead.

One run of each step, on the demo's ten nodes and four busy cores, with 45,000 local rows and 5,000 abroad: a preview took 12 s, a proposal 12 s, approving its eight parts 2 s, and paying with no approval 10 s.
The command used at most 142 MB. It makes a request for each payee and each id, which a route for many at once would save. A run that was killed after 45,212 rows paid just the other 4,788 when resumed.
In the console, a file of that size with two payees took 2.6 s to preview, 8 s to propose and 40 s to approve in nine parts, with 60 MB of heap. It sends each order by itself.

With 300,000 local payees and no approval, the console took 8 s to preview, and 26 s to resume after one order, and then had 308 MB of heap. A node peaked at 842 MB.
The treasury's report then took 13 s, and a backup with its reports 12 s. That is one run, on four overloaded cores: `go test ./internal/web -v -run EveryMemberIsPaid -members 300000`.

With 10,000 more payees abroad and a second officer, during a split, previewing and proposing took 35 s, and left 243 MB of heap. Reading each row's state at the end took 11 s.
Approving took 96 s and left 25 MB. That was 32 proposals, and the officer must open, tick and approve each. A node peaked at 941 MB.
That too is one run on four overloaded cores: `go test ./internal/web -v -run ALargePayroll -members 300000`.

The console has a node do the reading and the judging. A second reader of spreadsheets and a second comparison in JavaScript would have had to agree with the first in every case.

## Asking a payment back

| Option | Why, or why not |
|---|---|
| A new order, and a new record between regions | It needs a rule for restores, the audit and every later level, and a limit against pestering |
| A link that the payer sends | She seldom knows who has the mistyped address |
| **A payment of the least amount, with a memo** | Chosen. It crosses splits, works at level 1, shows in every till and statement, and costs the asker something |

The price is 0.01, that an empty account cannot ask, and that a till counts it among its takings. The return keeps the wallet's PIN and consent, like any other order: a request comes from a stranger.
