# A refund in doubt across a rollback paid another buyer

- Kind: lost data
- State: fixed
- Test: `ledger.TestARefundInDoubtAcrossARollbackPaysNobodyElse`, `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`, `cli.TestScripts/refund_rolled_back`

## How it showed

A model acting as a tester found it, after [the till's form](a-refund-form-outlived-a-rollback.md) was fixed. A refund that was signed before a rollback and sent after it paid whoever now had its line's number.
So did the console's *Return it*, if it was open across one.

## What caused it

A refund named only a line's number, and a rollback keeps the generation. The console did not read the line again.

## How it was fixed

From level 3 a refund also gives its line's time, and the ledger refuses it if that differs. The pages, the command line and the TypeScript client all give it.
The console reads the line again at the press, at every level. See [the decision](../dated-refunds.md).

## What it cost

One read of `/v1/status` for each refund. A new kind of order, and a time in each exhibit of a line, from level 3. [A refund without the time](an-undated-refund-outlives-a-rollback.md) is as it was.
