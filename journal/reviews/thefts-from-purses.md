# Review: thefts from purses, and their remedies

An independent review of key histories, the repayment and charge of a purse, refunds of forgeries, and the recovery of a forgotten purse. It asked whose money each member ends with.

## What was found

Each has a test that failed first, and a file in `journal/bugs/`.

- One stolen sum was repaid once for each purse that it passed through, and again if it had been given back.
- Forged money stayed in a purse if it was at sea when it was corrected, unless the thief's key had paid it.
- After a restore of the purse's region, its owner was charged for the thief's payment.
- Registrars could recover a made-up purse, though its home had never forgotten anything.
- A false key history revived a lost phone for good.
- A thief's revocation at a purse was drafted as a stop at home.
- Some thefts were not listed, and some records cost three times their limit.
- The deep audit blamed an owner for a forged load that her purse had ignored.

One is open: a theft is not repaid if a restore lost its evidence.

## What held

In 1,500 random stories of forged loads and payments, spending by both keys, refunds, boats, partial drafts and second cures, the owner never ended with less than her own, and
the audits balanced. In five she had herself spent forged money that the purse then lacked, and kept it, as any payee does. Thefts that fill many pages are each put right once.
A region that is restored to the midst of a theft undoes it again. No way was found for registrars to take a purse that its home has restated, or to make the ledger panic.

The adversary now has a story in which a victim is restored in mid-attack. Some 400 seeds of it found the audit's mistake above, and no lost money. In one, a small
statement read the 120 kB of vouched roots that it replaced, which is over the adversary's limit for an entry. [That has since been fixed](../bugs/small-entries-read-every-vouched-root.md).

An owner who revokes a key that the thief has already revoked at her purse is refused, and the cure then gives that key back. She must revoke it at home, as `key revoke` does.
A thief who sends a purse home still ends its allowance. That loses no money.

## The tests that were changed

- `TestThePurseOfAForgottenAccountOutlivesACureForStolenKeys` tells an easier story: Eve needs the registrars. That is right, since her key cannot be told from a thief's, and it now checks that too.
- `TestNoForgedMoneyIsLeftInAPurse` takes two rounds, and demands to be told so. It is sound, but covered only the thief's own payments. A new test has the rest.
- `TestAThiefsKeyReadsNoPurseAfterTheCure` is stricter.
- The store's test of costs missed the dearest path that the change had added. It has it now.
