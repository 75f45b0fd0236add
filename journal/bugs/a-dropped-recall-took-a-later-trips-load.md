# After a restore, a recall that a restart had dropped took a later trip's load home

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallThatARestartDroppedTakesNoLaterTripsLoadAfterARestore`

## How it showed

A tester found it on real nodes, while attacking [a fix](a-recall-that-was-not-honoured-was-dropped-as-old.md). Ada asked for her purse, and [a load and a restart dropped her request](a-restart-drops-a-recall-that-a-load-followed.md).
She loaded 30 for her next trip. Skerry was restored to just after the request, and the 30 came home with the rest.

## What caused it

That fix had home repeat a request though it had corrected a load of a later generation. The purse had never heard the request, and honoured it in full.

## How it was fixed

That part of the fix was undone. Such a load ends the request again.

## What it cost

The case that it had cured [is open again](a-restore-can-leave-a-recalled-purse-abroad.md). Money left in a purse can be spent there or asked for again, which is better than a traveller with nothing.
