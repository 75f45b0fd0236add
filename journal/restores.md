# What a restored region has forgotten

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
