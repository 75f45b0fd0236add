# Two treasurers who ran one payroll at once paid it twice

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestASavedOrderPaysNothingOnceAColleagueHasPaid`, `api.TestAProposalLapsesIfItsPayrollWasPaidMeanwhile`

## How it showed

On the demo, one treasurer paid a file while another proposed it. In two of four tries both went through, and the approval paid everyone again.
When both paid, and one had sorted the rows the other way, one of four tries paid twice.

## What caused it

The runs were meant to collide on their ids. But a proposal's id is a draft's, and so not the payment's. And each treasurer has ids of their own: another's order stops one only if its body is the same, which followed the order of the rows.

## How it was fixed

A treasury's rows go in the order of their payees. A proposed part is shown as lapsed once the same part has been paid directly, and neither the console nor the command line signs a lapsed one.

## What it cost

A treasury's history lists a payroll by account, and not as the file did. No rule was added to the ledger, so a proposal that is approved within the seconds that a direct run takes is not caught.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
