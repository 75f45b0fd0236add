# Bringing in the existing members

> Commit 3ab0f487 has the first version, which was taken out before any release had it. [It came back](#the-second-version) at level 4.

The only way to bring in 45,000 members was to make all their keys on one machine, and run 44 payrolls. The release was near, so at first the ledger could have no new rule.
The options below were weighed on paper, and only the chosen ones were built.

## Who holds an account until it is claimed

| Option | Why, or why not |
|---|---|
| An invitation in each letter | Whoever prints or finds the letter can enrol |
| The same, funded after a second registrar has seen her | The balances stay outside the ledger for months, and treasurers are needed every day |
| **A key that nobody holds, and then a recovery** | Chosen. The key is half a hash of the member number, and half fixed text |

The ledger cannot require the letter without a new rule, which [came later](claims.md). Two registrars together can take any account, as they always could. So the letter has no secret, and is replaced by printing it again.

The price is two registrars' time for every member. At a guessed two minutes, a pair serves 200 a day, so 300,000 take 25 pairs 60 working days.
The two need not sit together, an account can be paid before it is claimed, and nothing expires.

## Funding once

The payroll's run was the obvious part to use, and does not fit. It judges rows by memos within 400 days, and its ids follow the file, so two corrected files that are run at once are both paid.
Here an id names a group of 1,024 account slots and a turn. The payroll's rule lets one order through under each. What was paid is read from those orders, so no history is searched.

Under *Approvals*, a second officer would see dozens of proposals of 9,000 names, and could check none. So `approve` compares them with her own copy of the file.

A corrected member number looks like a new member. Matching by name or phone fails when those are corrected too. So the file must list everyone who was brought in, by number and name.

## Opening once

Registrars have ids of their own, and the ledger lets two accounts have one key. So at first two registrars who opened different files at once both succeeded.

| Option | Why, or why not |
|---|---|
| No rule: group rows by the first bits of their keys, fund the oldest account and close the other | Built first. It confined the harm to the groups in which the files differ, and that was still 1,475 of 12,000 members |
| One opening under an id, whoever signs, as for a payroll | The fix that the bug's file proposed, and wrong. Files of 1,024 and 1,025 rows are divided differently, so their orders share no id |
| Open the new members of a list, and pass over the rest | A receipt gives the first of consecutive numbers, and would no longer say who got which |
| Look the placeholder up in the table of keys | Any member can add any key to her account, so strangers would choose how many rows an opening reads |
| A table of placeholders | One more thing for a restore to carry and an audit to check, which says nothing that the accounts do not |
| **Refuse the list, by a map in memory of each placeholder's last account** | Chosen. The map is made from the accounts' first keys whenever the ledger is opened |

A closed account frees its placeholder, since that is how a wrong name is corrected. So a plan that waits while a member is opened, funded and closed can still open her again. That account is never funded, and the next round closes it.
The groups stay, because with them the same list from two registrars is one order, and both are told that it succeeded.

`account open --file` stays, since the last release documents it, and it serves those who already have keys.

## At 300,000 rows

One run of each `islandline members` command on a file of 19 MB, against `islandline demo --regions 1`. The five nodes and the command shared four busy cores of an AMD EPYC. The audit balanced afterwards.

| Step | Time | The command's peak memory | The largest peak of a node so far |
|---|---|---|---|
| `preview` | 4.9 s | 94 MB | 297 MB |
| `open` | 47.3 s | 178 MB | 518 MB |
| `fund` | 8.8 s | 144 MB | 558 MB |
| `approve` | 9.0 s | 120 MB | 585 MB |
| `letters` | 15.5 s | 240 MB | 753 MB |
| `open`, with nothing left | 10.6 s | 94 MB | 771 MB |

A node judges the file, so that the console and the command line share one set of rules. The three nodes that never did so peaked at 239 MB. Payments were not timed meanwhile.

The console was run once in Chromium, during a split, on four cores that other work was overloading: `go test ./internal/web -v -run MembersAreBroughtIn -members 300000`.
Opening and approving were each cut short after one order, and resumed. Their times include a preview before and after. The heap is read as a step ends, so it is no peak.

| Step | Time | The page's heap | The largest peak of a node so far |
|---|---|---|---|
| Preview | 8 s | 4 MB | 395 MB |
| Open | 67 s | 26 MB | 563 MB |
| Propose | 36 s | 4 MB | 777 MB |
| Approve | 62 s | 8 MB | 777 MB |
| Letters | 11 s | 47 MB | 796 MB |

## A wrong guess

Approval first checked the treasury's balance, which a registrar may not read. Only the treasurer's step checks it now.

## After a restore

A restore can forget an account and its funding, though what it paid to other regions stays paid. The corrections give its number, and nothing says whose it was.

| Option | Why, or why not |
|---|---|
| Warn, and leave the sums to the officers | Built first, and [it paid twice](bugs/a-roll-funded-a-forgotten-account-again.md) |
| A flag that says "checked", as a payroll has | The ledger knows the sum, so nobody need work it out, or can skip it |
| Exports carry the payer's placeholder | Every certificate would grow, and tell other regions a member's number |
| **A column that names the forgotten address** | Chosen. The second officer's copy must agree, and every later run finds the same sum |

## The second version

By level 4 a payroll was a [named run](payroll-runs.md), each of whose rows states what its payee has had. That does what the series of ids did, so they went.

| Then | Now |
|---|---|
| An id for each group of 1,024 slots, and what was paid read from those orders | One run, `#opening balances`. Each row says that its payee has had nothing |
| Openings grouped by their keys' bits, so that two desks' orders were the same | Lists in the file's order, under fresh ids. A desk passes over `already_member`, and plans again |
| An overdrawn member was a fault, and stopped the file | She is listed, and opened with nothing. The ledger's debts are the trustees' to book, so her letter alone gives the sum |
| Two registrars for each member | [A letter and one](claims.md) |
| Five commands for each plain phone | `ussd link --file`. A starting code follows from the phone's key, so a second run gives the same and replaces no PIN |

Single runs, with the five nodes and the command or the browser on four cores of a busy AMD EPYC. The command line ran against `islandline demo --regions 1`, on files of 3 and 22 MB.
The console's are from `go test ./internal/web -v -run MembersAreBroughtIn -members N`, and include the previews around each step.

| Step | Command, 45,000 | Command, 300,000 | Console, 45,000 | Console, 300,000 |
|---|---|---|---|---|
| Preview | 0.7 s | 4.4 s | 1.1 s | 4.1 s |
| Open | 5.2 s | 36 s | 9.6 s | 61 s |
| Fund | 1.4 s | 6.3 s | 5.4 s | 32 s |
| Approve | 3.1 s | 21 s | 5.7 s | 44 s |
| Letters | 5.3 s | 30 s | 1.1 s, and 1 s for each 500 | 8.7 s, and 1 s for each 500 |
| Replace one letter | 1.6 s | 7 to 9 s | | |
| List | 2.1 s | 14 s | | |
| Accept a claim | 0.1 s | 0.1 s | 1.7 s | 2.0 s |
| The largest peak of a node | 207 MB | 984 MB | 210 MB | 911 MB |

`ussd link --file` took 3 s for 4,500 phones that were not ready to be linked, and 18 s for 30,000. Linking ready ones in bulk was not timed.
Two desks then opened, funded and approved differently sorted files of 45,000 at once, and the leader was killed twice. The treasury paid the total once.

Timing found two faults. At 300,000 the letters' plan was more than a node holds unsent for one host, and was cut off, so it now goes in pieces. And [each phone made the gateway slower](bugs/each-phone-made-the-gateway-slower.md).
