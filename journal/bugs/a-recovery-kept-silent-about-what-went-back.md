# A recovery said nothing of the payments that went back

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecoveryListsByPayeeWhatGoesBackToItsPayers`

## How it showed

A tester, which was a model, saw [a credit go back to its payer](a-credit-from-abroad-went-back-after-a-restore.md) while every step of the recovery said "nothing to correct". That can still happen with a nightly backup, or a follower that was given up, if the credit's outcome was waiting for a boat.

## What caused it

An export in flight is no difference between two regions' books, so the comparison passed over it.

## How it was fixed

Each round of a region that has lost history lists, by payee, the payments and refunds that are pending or have come back as stranded, and that its books lack. No books can say which of them had been credited, so the list asks for no answer.

## What it cost

A line for each payee, with its five oldest payments. After a long split most of them never arrived.
