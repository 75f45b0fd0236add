# A payroll that is approved during a direct run of the same file is paid twice

- Kind: wrong answer
- State: fixed
- Test: `api.TestAPayrollThatIsApprovedDuringADirectRunIsPaidOnce`

## How it showed

A direct run reads the books and finds nothing paid or proposed. The same file is then proposed and approved, and the direct run's order arrives last. The test sends the orders in that sequence, and the treasury pays twice.

## What caused it

A proposed part has a draft's id, and a direct one has another, so the ledger takes them for two orders. Only readers of the books know that they are one, and each reads before it sends.

## How it was fixed

Another read before sending would only have shortened the gap. So under a charter with a treasury's limit, the ledger refuses a part as `already_run` once either of its ids has been answered, for any officer.
A refusal counts too. Otherwise a proposal could be declined, made again under the next id and approved, while the direct order was still on its way.

It reads the table of the treasury's ids, which backups already carry. The deep audit checks the rule both ways.

## What it cost

One officer can use up the id of another's payroll, which then has to be run or proposed again. Any officer could already decline a proposal.
