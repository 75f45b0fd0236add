# Freezes across purses

Registrars freeze one account, but home can replace a purse or name an old one again. A tester [escaped a freeze](bugs/a-revived-purse-escaped-a-freeze.md) that way,
and [a thaw left money behind](bugs/a-thaw-left-a-replaced-purses-money-behind.md). The loss search had no freeze by the holding region. With one, four stories of at most five moves failed.

| Option | Verdict |
|---|---|
| Never name an old purse again | Not enough. A restore of home, or the cure of a theft, must name one again |
| Keep the freeze in one row for the address | Every reader of an account would change, and so would the meaning of stored rows |
| A retired purse copies the current one's state when it is swept or revived | It would end, with no registrar's order, a freeze that level 2 had put on a retired purse |
| A freeze passes to the current purse, and the current purse's thaw passes to the rest | Chosen. Each thaw follows an order, and the audit demands that |

A retired purse's thaw does not spread, since it need not name the current purse's last freeze.
Nor does its closure, which cannot be undone: a registrar who closes a thief's retired purse must not close hers.
One thaw frees as many purses as an order's list may hold. A second frees more.

## Serials

A second phone revoked the first at the purse, and the first revoked the second at home. Every load then came back as `no_key`, since home founded the next purse with the same key, and so named the same purse.
A model acting as a tester reported that, because the ledger's document promised a new purse.

We gave each deed a serial, which the anchor hashed. That was a wrong guess, and was undone before any release.
Another tester showed that the key which had been revoked at the purse then paid from its successor, and that the old purse's money was swept home to it.
The serial had widened [an older hole](bugs/a-replaced-purse-forgets-a-revocation.md).

A purse admits its founders for good, so it refuses them all only if all are revoked. Nobody can tell which phone is the thief's, and a new purse of the same founders could serve only a revoked key.
So the key stays barred, and the document now says so. No money is stuck: loads come back, home can recall the purse, and a new key founds another.
`ledger.TestAKeyRevokedAtThePurseCannotFoundAnotherAlone` shows all three, and fails with the serial.
