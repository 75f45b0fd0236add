# Review: where the reviewers' own fixes meet

Four reviews had made fixes side by side: to spent loads, thefts from purses, outages and vouched roots. This one read them as a fraud examiner, and tested what they had left unsettled.

## Found

- [One theft was repaid twice](../bugs/one-theft-was-repaid-twice-by-its-dates.md), in two ways. Fixed.
- [Retired keys chose whom a correction charged](../bugs/retired-keys-chose-whom-a-correction-charged.md), in either direction. Fixed.
- [A member who works with a thief doubles her purse](../bugs/a-member-who-works-with-a-thief-doubles-her-purse.md). Open.

## What held

A spent load is charged once though home is cured between its two ends, or either region then forgets its part. Those stories are now tests.

By reading alone: `MustRecover`, `revokeAgain`, `robbedLines`, the key history of a first load, the retired checkpoint and the rows of vouched roots. A thief who found a key with the first
8 bytes of a member's would only keep her from one purse until she was recovered. `hearLoad` was only glanced at. `capSetTable` and the courier's two changes were not attacked.

## Changed tests

| Test | Verdict |
|---|---|
| The adversary excuses a slice that a fence turns away | Sound. The fence must be up, and all must still settle. |
| It excuses a purse or an allowance that a restored victim forgot | Too wide: it also excused one that was in the backup. It no longer does. |
| `loads_test.go`, in place of `reloads_test.go` | It had lost a frozen payer, a restart while she owes, and one deep audit. They are back. |
| `TestNoSignedFieldOfADraftOrderCanChangeUnseen` | Stricter. It tries one remedy. A purse's amends have fields that are not shown, as does `Replaces` with no sums, but the ledger reads none of them. |
| The wait in `theft.txtar` | Sound. It waits for a condition, and no assertion changed. |

One of 406 fresh stories of the adversary failed, and the story was wrong. A purse had sent home 27 of forged money, and its region then forgot the forgery. It rightly owed the 27, so its next load
repaid the treasury and could not be spent. The treasurer now forgives such a debt before every feature is tried, and that seed is in the suite. Nobody else has checked this change.
