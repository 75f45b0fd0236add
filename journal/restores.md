# What a restored region has forgotten

> **Since this was written:** [lineages](lineages.md) have replaced the founders' origin.
> [Recovery by hand](recovery.md) adds corrections, cursors and a new number for the fence.

A region founded again from a backup has lost a piece of its history, and the rest of the world has not. The
[generations](forks.md) deal with its streams. This is about everything else. All of it was found by reading, and
settled by argument: there are no figures.

## Account numbers

Numbers were given out in turn, so a restored region gave the lost history's to new members. A newcomer then received
payments meant for another, and with their first load took over that member's travel purse, which is tied to the home address.

| Design | Why not |
|---|---|
| Open the forgotten accounts again in their old order, as the runbook said | Nobody knows the order: purses from other regions take numbers too |
| The trustees retire the next *n* numbers | *n* is a guess, and a range wide enough to be sure is dead weight in every array |
| Tie purses to the member's first key | Saves the purses, and not the payments |
| **The number is the generation times ten million, plus the slot in memory** | Chosen |

The lost history opened accounts only in generations that are now closed, and a fenced region opens none. Slots stay dense,
and whether a number exists is one comparison with its generation's range of slots, which reads no account. The price is
longer addresses after a restart, at most ten million accounts to a region, and no new ones after its 429th generation.

## One restart for each restore

A region restored twice from one backup was given the first restore's amendment again, by its own homes, and took that for
its restart. It would then have reused that generation's indexes and account numbers. Asking for a generation above the homes'
charters would have trusted files that are restored too. So the fence is numbered first, by the new log, and only an amendment
that names the number counts. That one was signed after the restore, and amendments have a single order.

## The same founders

Founders restore apart and begin at the same index, so consensus cannot see that their books or their voters differ. Different
books raised an alarm after the fact; different voters raised none. No command can check, as the other four are stopped. So each
founder states its origin when it connects (the backup's entry and digest, and the five nodes), and one that has yet to follow the
new log speaks only to its like. That also keeps two restored nodes from overwriting three that were never lost.

## Ids

To carry out a forgotten local payment again is harmless, since both balances went back too, unless the trustees or the payer have made
up for it. A forgotten export pays twice: its destination has credited it, and the correction has taken it from the payer. This needs no
thief. A wallet whose order went unanswered in the disaster keeps sending it, and it would have landed as the fence was lifted.

| Design | Why not |
|---|---|
| The reconciliation lists ids to bar | Ids stay at the source, so they were lost with it |
| Remember as refused what is retried behind the fence | Misses a phone that is off, and a till that waits |
| Bar payments with the payer, payee, amount and memo of a lost export | Bars next month's rent too |
| **An order names its region's generation, and a restore voids earlier ones** | Chosen |

The field is left out while it is zero, so a region that was never restarted signs the bytes that it always did. It is no part of an
order's identity: a retry signed afresh still gets the answer that the backup holds. The command line sends the bytes in its outbox,
and not a fresh signature, for the same reason. The price is a byte on each stored receipt, and that every device must learn the new charter.

## Keys

Nothing in the ledger can know of a revocation that was lost. But the fence used to refuse a new one, so the owner and the thief raced
from the moment that it was lifted. Orders that only take a right away now pass the fence, once the streams have restarted.
