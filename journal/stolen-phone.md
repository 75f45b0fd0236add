# A stolen phone

A freshly opened wallet paid 49,990 of 50,000 KSD with a tick and a tap. A limit had been built once, and [taken out](refused-work.md) because the deep audit could not repeat it.

## Whose limit

| | |
|---|---|
| Each key's, as the first design had it | A limited key could only pay, and was kept out of purses. So a member's one phone could not have a limit, and it was no default |
| **The account's** | Chosen. A new key gains nothing, so no order is forbidden to anyone. It is checked in the one function that checks the balance, and in the one that sizes a top-up |

The price is that all of a member's devices share it, and that a thief can lower it. A registrar puts that right at once, and she must see one anyway.

## Which clock

The first design ended a payment's day when either the date or the elapsed time said so. The history has only dates, so the audit guessed, and could blame sound books.
Now a payment counts while the date lies within the 24 hours that follow it. One that is dated in the future does not count, so a clock that is put back locks nobody out. Each jump
can give a thief one more day's amount, and he cannot move three of the region's clocks. The audit repeats the rule exactly, and judges each refusal too.

A day by the calendar would give two amounts around midnight, and so would a token bucket. So the row keeps the last 24 hours, merged by the hour: at most 25 entries.

## Purses

Regions that are cut off cannot share a count.

| | |
|---|---|
| Leave loads out, and limit each purse | A thief opens 39 purses, and gets forty times the limit |
| Count loads, and leave purses alone | He gets all that a traveller has saved up in one |
| Divide the limit among home and the purses | An exact bound, but each change needs every island's consent, in a split too |
| **Count loads, and give each purse the same limit** | Chosen. He gets the limit from home, and at most as much again of what each purse already holds |

The limit travels inside the word that already carries a purse's keys and freeze, and has its rank. So recovery has no rule for it. A restore can forget a change of limit, as it can any order.

## The PIN

Encrypting the key under it would make the key bytes that a script can read, and a region's check could not work with no signal. So the page checks it, and it stops only
someone who cannot run scripts in the phone's browser. The first design hashed it 100,000 times and wrote to the disk twice for each payment. That bought nothing against a debugger, so it is 10,000 times,
and a right PIN writes nothing.

## What it costs

An account with no limit reads and writes nothing more. One with a limit reads its row twice and writes it once. On the real store with 300,000 accounts, in three runs of 60,000 payments on a busy machine,
a payment took a node 11.6, 4.1 and 4.6 µs without, and then 13.7, 16.5 and 17.8 µs with (`go test ./internal/store -run - -bench Limits -benchtime 1x`). Over five nodes that is about 0.06 ms, beside the millisecond or more that a phone's payment takes.
The drills' members have no limit, so their figures leave it out. An account whose limit has changed is also held unpacked until its node restarts, as one with a new key is.

## What went wrong

- Accounts with one key are packed in memory, and the packed form lacked the limit. So a restarted node forgot it. Six of the simulation's first eight seeds with limits showed replicas that differed.
- `islandline limit 0` was first taken for no limit, which is the opposite of what its typist means.
