# The second hostile review

One of two, made blind to each other, of 385dbae. It took [the threat model](../../docs/security.md) as a list of claims, read the code for a way to make each false,
and counted only what a test then showed.

## What was attacked

All of `ledger`; the working out of corrections in `audit`; who may read what in `api`; admission, vetting and budgets in `node` and `budget`; relays and drives;
recovery copies; what a signer is shown; and the changes to the order's format, the client's trust and the wallet since 0dbd236.

Consensus, the store's repair, `httpd`, backups and the charter's amendments were not read.

## What was found

| As | What | What became of it |
|---|---|---|
| A thief of keys | One sum, passed from purse to purse, was repaid to each | [Fixed](../bugs/one-theft-was-repaid-many-times.md) meanwhile, after another review |
| A member, after a clock was put right | Her own spending was repaid as a thief's | [Fixed](../bugs/a-clock-moved-spending-across-the-cure.md) |
| A thief of keys | His revocation at a purse was carried home as a stop, if home had ever been restored | Fixed meanwhile, by the same change as the first |
| A thief of keys | He barred a member for ever from a purse that she had yet to load | [Fixed](../bugs/a-thief-barred-a-member-from-a-purse-to-come.md) |
| A drafter | Parts of a reconciliation were signed and not shown, and the test of that could not fail | [Fixed](../bugs/a-drafter-hid-parts-of-a-reconciliation.md) |
| A member | A refusal named other people's purses, and their homes | The first review found it too, and took it |
| A thief of keys | One page of a confirmation read all 163,844 lines that he had put in a purse | Likewise |

So the two reviews share two findings, of seven and six. Five of these seven lie in the cure for stolen keys, and more are likely there.

## What held

By reading alone, no way was found:

- for a stranger, a till, a revoked key or a registrar to get a balance from a receipt, or for a member to get names beyond the limit;
- for one registrar to move money, raise a budget or use up another officer's id;
- for retired keys to have a record taken that the new keys had not vouched for, or to halt a stream;
- for a captured region's control records to panic a ledger, or to pass a cap or an allowance;
- for one key's junk to stand in for another key's cargo at a relay.

## Not settled

Whether a repayment is doubtful still rests on two dates, `Began` and `Funded`, so a time that goes back might hide that a sum went round. [It did](../bugs/one-theft-was-repaid-twice-by-its-dates.md).
