# Review: long purses, and sales that were paid twice

An independent review, as an auditor who suspects that corrections create or take money.

## Found, and fixed

- [A long purse was charged a forgery that it had just refunded](../bugs/a-long-purse-was-charged-a-forgery-that-it-had-refunded.md), and was then repaid too much.
- [A thief's payment of a sale went back to the purse, and was repaid too](../bugs/a-sale-went-back-to-a-purse-and-was-repaid-too.md).
- [A trader gave back more than he had kept](../bugs/a-correction-took-back-more-of-a-sale-than-the-trader-kept.md), if he had refunded some of both payments.
- [What a thief paid into the member's other purse was repaid](../bugs/a-theft-into-her-other-purse-was-repaid.md).

## Found, and open

- [Two other regions can pay one sale across a restore](../bugs/two-other-regions-pay-one-sale-across-a-restore.md), though not by the wallet.

## Found by attacking those fixes, and fixed

- [A sale that another peer's credit returned was repaid too](../bugs/a-sale-that-another-peers-credit-returned-was-repaid-too.md).
- [Refunds that were charged in two rounds were not added up](../bugs/refunds-of-a-sale-in-two-rounds-were-not-added-up.md).
- What went to her other purse was still repaid after [a cure of that region](../bugs/a-cure-of-the-other-purses-region-repaid-what-she-had.md), or [a correction there](../bugs/an-answer-about-a-corrected-credit-named-no-purse.md).
- [A doctored backup could misstate the new rows](../bugs/a-doctored-backup-could-misstate-sales-and-own-purses.md).

The fix for long purses was attacked by reading alone, and nothing was found.

## Held, in trials that were not kept

- 120 random thefts were each told of a short purse, a long one, and one that grew long between rounds. They had forgeries, refunds, payments at sea, money sent back, and second cures.
  Seventeen differed, by the first bug above. With it fixed, every balance and the loss were the same.
- A forgery that a correction had credited is taken once from a long purse.

## Held, by reading alone

- A long purse's forgeries are spared whether the thief spent before or after them. That gives him nothing: at a short purse he need only forge first.
- The moved sum cannot itself leave a trader in debt. It follows a credit at least as large, and debts are collected only after the entry.
- [The argument about a member who works with a thief](../bugs/a-member-who-works-with-a-thief-doubles-her-purse.md) holds wherever the payee could be a stranger. It did not cover her own purses.
- A thief's key may pay a sale first, so that home's payment comes back. The purse is repaid, and she has the goods for nothing. The cooperative loses what he spent and no more, as with any gift to her.

## Changed tests

- `TestAThiefCannotMakeAPageOfAConfirmationAsLongToReadAsHeLikes` keeps its bound, and adds one for a stretch. As strict.
- `TestAConfirmationDoesNotReadAPayrollAgainForEachOfItsLines` had to change its payee to be able to fail. As strict.
- `TestAPurseEndsWithItsOwnMoneyAndNoOther` has the same story, seeds and assertions. The two tests that were expected to fail kept theirs.
- The two stories of the wallet were run with the old sentences, and each failed at its new phrase. They pin words, and have no debtor.
- `SHORT_STRETCHES` is read only in the command line's `TestMain`, and only tests assign `ledger.MaxPurseLines`. A shipped node's own code reads the environment only for the Go runtime's
  settings, for where to put its socket, and for the flags that its help names. None changes how books are kept.
