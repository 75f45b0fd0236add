# The registrar's desk

A registrar could find nobody: no member number or phone was stored. Her console could only invite, and a recovery took six commands.

## Where cards and the record live

These were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| A spreadsheet on the registrar's machine | Each desk has its own, and nothing is recorded |
| Files on each node, and searches in the process's log | A second kind of storage, which backups and repairs do not carry. The record would be in five places, and prove nothing about who asked |
| The node writes a log entry for each search | A new kind of entry, with no registrar's signature |
| **Two orders that no rule reads** | Chosen. Replication, backups, budgets and levels carry them as they do any order. The audit needed nine lines |

The price is that a phone number can never be erased, and that a search needs level 2 and a region that can write. So a freeze by address needs no search, and the fence lets searches through.

Before this, no office could read a member's account. A statement needs that, so the member is told by a line in her history. Only plain reads are opened, and no feed.

A recovery's first signature waits in a note, as a treasurer's does in a proposal. A link that carried it would have needed no storage, but two desktops have no good way to pass one.
That no rule read a note [proved a mistake](bugs/a-replaced-first-signature-still-counts.md) here, and one now does.
The second registrar must scan the phone herself. If she were only shown the first's key, her signature would add nothing.

An inheritance is no new rule: a freeze, a recovery, a closing and a thaw. An order that moved the balance to the heir would have been the first by which an officer takes a member's money.

## The search

It reads every name, which the ledger has in memory, and every card, in turns of 2,048. An index would answer sooner, but would hold some tens of MB on every node, and need rebuilding after each restore or copy of the state.

`BenchmarkSearch`, 300,000 members, on four shared cores, ten searches of each of four kinds, one run each:

| | Time | Garbage |
|---|---|---|
| Cards decoded into strings, and names through `norm.String` | 135 to 158 ms | 65 to 98 MB |
| Cards borrowed, and accents taken off one letter at a time | 110 to 137 ms | 15 to 17 MB |

The command is `go test ./internal/api -run NONE -bench Search`: five nodes in one process, on an AMD EPYC, with the search's record included.
The garbage mattered more than the time, since payments are slow while it is collected. Payments were not timed during a search.

In Chromium, against five processes cut off from the other islands, she was found in 0.21 s and frozen 1.3 s after the search began. One second of that is the consent box's wait:
`go test ./internal/web -run ALostPhoneIsFrozenAnd -v -members 300000`.

The other daily jobs were run once in the same way, on four overloaded cores: `go test ./internal/web -v -run TheDailyJobs -members 300000`.
The times include a second for each consent box. Memory is read as a step ends, so it is no peak. No node's peak passed 241 MB.

| Job, among 300,000 members | Time | The page's heap | Its elements |
|---|---|---|---|
| A search that every member matches | 0.24 s | 2 MB | 4 MB |
| Listing 75,000 invitations | 1.7 s | 45 MB | 10 MB |
| Finding one and withdrawing it | 0.26 s | 27 MB | 9 MB |
| Handing an account to an heir | 3.5 s | 3 MB | 5 MB |
| A statement of 49,900 lines | 16 s | 53 MB | 826 MB |
| Asking a payment back | 1.3 s | 2 MB | 3 MB |
| Returning it from behind 49,900 lines | 3.8 s | 19 MB | 5 MB |
| The health of 40 regions, of which two run | 1.2 s | 3 MB | 16 MB |

The statement is dear because every line is drawn, to be printed. One of 833 lines, among 5,000 members, took 0.22 s and 33 MB of elements.

## A wrong guess

The reader of spreadsheets let a heading's last known word decide, so "Phone number" would have been filed as the member number. A column can now outrank the others.
