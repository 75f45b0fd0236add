# A stolen phone

Whoever held a member's phone could spend the whole balance, and remove the owner's other devices. A review found that by using the wallet. No test could, since it was what the threat model said.

## The PIN

| | |
|---|---|
| Encrypt the key under the PIN | The key must then be bytes that a script can read, and ten thousand guesses take minutes. A thief with a debugger would gain a key to carry away |
| Have the region check it | It would be a real lock, but it could not work in flight mode, and each payment would need a secret checked and a count replicated |
| The page checks it, and the key stays one that no script can read | Chosen. It costs a node nothing |

So the PIN stops the person who finds a phone, and the documents say no more than that. What bounds a skilled thief has to be in the ledger.

## The limit

A limit for each calendar day would give a thief two amounts around midnight, and so would a token bucket within any one day. So the ledger keeps what a key has paid
in the last 24 hours. Payments of one hour are merged under the time of the last, which holds the row to 25 entries, and makes a payment count for up to an hour too long.
It is a row of its own. A payment by a full key neither reads nor writes one.

The region has two clocks, and either alone is wrong. By the date alone, a payment made while the clocks were 400 days ahead would lock the key for 400 days once they were
mended. By elapsed time alone, a region that is switched off each night would have days of 36 hours. A payment stops counting when either says that it is a day old.

The history holds only dates, so the deep audit cannot repeat that rule exactly. It takes a day to be ten minutes short, and forgets what was paid before it sees the date go back.
It would blame a sound ledger if the date went back and had caught up again with no order in the whole region between.

A limited key is kept out of purses. Each region could enforce the amount for itself, but then a thief would get it once on every island, and
regions that are cut off cannot share a count. A purse never takes back a key that it has lost, and so a limited key never regains its full rights.

One thing nearly slipped through. A key that has spent its budget for refusals may still send a payment that the balance covers, since that will not be refused. One
that is over its limit is covered, and is refused, so a thief could have filled the disks with those. A limited key's payments never count as covered.
