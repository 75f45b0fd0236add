# Review: routes of the charter, refunds by index, and tests that were made patient

An independent review, as a sceptical maintainer, of the five fixes from [an earlier review](caps-and-cures.md), and of the changes to tests that failed on a starved machine.

## Found

- **Keeping two payments' refunds apart had made one case worse.** A forgotten refund of a forgery was counted against a true payment with its index, and the trader paid it twice.
  [Fixed](../bugs/two-payments-with-one-index-shared-their-refunds.md) where the two have different payers, and [open](../bugs/a-forgotten-refund-of-a-forgery-can-cost-its-payee.md) where the thief named the true one.
- **A refund is charged though the forgery that it gave back is forgotten too.** That is older, and [open](../bugs/a-forgotten-refund-of-a-forgery-can-cost-its-payee.md).
- **A mend excused any earlier route.** [Fixed](../bugs/a-mend-excuses-any-earlier-route.md): it names the amendments of its branches.

## Held, by reading alone

- A cap that counts as full errs only towards less room, and setting the cap again clears it.
- A restore refuses no backup from the home's own branch, older or newer. For one from another branch there is always a way: that branch's charter, or a mend that names it.
- The blocks that count as an authority are those that Go's clients take. A key that is still trusted may stay, so no honest renewal or overlap is refused.

## Changed tests

All are as strict, but for one small loss in `nodetest.Patient`. The verdicts are in [the list of changed tests](../changed-tests.md#the-tests-that-failed-on-a-starved-machine-checked).
