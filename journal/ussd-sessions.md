# Telling a USSD repeat from a new session

A callback has a session's id and its inputs, and no time. The gateway kept one offer and one payment for each phone, and let the ledger know older sessions by their orders' ids.
A session whose order never reached the ledger left no trace, so [its replay paid](bugs/a-late-callback-paid-what-was-called-not-paid.md).

| Option | Verdict |
|---|---|
| Withdraw the offer on more screens | An earlier fix did so for the front menu, and `PIN*3` went round it. A replay also makes the offer afresh |
| Use up the id in the ledger before saying "Not paid" | Not built. That is said just when the region is out of reach |
| Forget sessions after a time | Not built. A clock that jumps would forget too soon |
| Keep the last 1,000 sessions in the phone's file | Chosen. It needs no clock and no region, and takes at most 100 kB |

The rule is applied before any screen is chosen, so a new short cut cannot go round it.
Sessions are ordered by arrival. If a session's very first callback comes late, it ends the one that she is in, and she must dial again. That pays nothing.
