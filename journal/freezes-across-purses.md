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

A home that founds a purse anew [needs another anchor](bugs/a-keyless-purse-was-never-replaced.md). To repeat a founder would need no new format, but fails with sixteen keys.
So a deed has a serial. It shares a number with the count of founders, so every earlier deed keeps its bytes.
