# Accounting for the old machines

## The problem

Three old machines of a restored region [cannot know](bugs/lost-machines-that-cannot-know-still-spend.md) that they were given up. In the outside check they acknowledged [502 to 869 orders](outside-check.md) a run.
That is harmless until the restored region spends too, and by default it did so after a day.

## What was chosen

No fence is lifted until the trustees sign one of two things.

- `--destroyed`: all but two of the other machines that have ever run the region are destroyed or in hand, and none in hand knows more than the backup.
- `--unaccounted`: they reopen regardless, after the charter's term.

## The first design, and the attack on it

The first design deleted the timer from the ledger, had the trustees name three machines as destroyed, in hand or fenced, and held any region whose clocks were wiped. A model acting as a tester attacked it on paper.

| The attack | The answer |
|---|---|
| Three of which five? A node that is being replaced still votes, and new homes enter the charter before the restore | Nobody names three. The statement bounds what is left, among all machines that have ever run the region. `recover` lists every node's number |
| After a second restore, "1 to 3 are destroyed" may be true of the first machines, while the second spend | The same. The question names earlier restores |
| Machines that are found at noon have paid since the copy was taken | The statement covers that, and `recover` asks for their salvage. Given one that is ahead, it stops. It cannot know of a disk that nobody shows it |
| A machine on hold looks fenced, and any operator can reopen it | "Fenced" does not count |
| Stolen or sunken machines can never be named, so the island never pays, or the trustees lie | `--unaccounted` keeps the day's wait, which a lie would skip. Machines that are restored in place, or were fenced by mistake, are not "other" |
| An older region cannot read a new field in an amendment. A backup of level 2 comes back at level 2, whose rules are frozen | The ledger is unchanged. Only the trustees' signatures lift a fence, so the rule is in `sign`, and holds at every level. The word is the amendment's `destroyed`, or the end of the lift's reason |
| A late statement is a second restart, which voids drafts and strands exports again | `recover` asks before it drafts anything. After a restart by hand, the lift itself can say it |
| A hold for wiped clocks stops an island with no clock batteries at every power cut, refuses its revocations, and misses stopped clocks | Dropped. It would matter only after a false statement or the override |

## What it costs

- A restored region is read-only until the machines are accounted for, or the override is signed and a day has passed.
- The amendment that fences the old machines waits for that answer too, unless it is made by hand.
- A reason that carries the word has up to 31 bytes less room.
- A quorum of trustees who all sign with an older program is not held to the rule.
