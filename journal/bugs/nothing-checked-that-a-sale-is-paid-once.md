# Neither the audit, the simulation nor the adversary knew of sales

- Kind: weak check
- State: fixed
- Test: `audit.TestTheDeepAuditFindsASaleThatWasPaidTwice`, `audit.TestTheDeepAuditFindsASaleThatWasWronglyCalledPaid`, `adversary.TestEveryPromiseHoldsThoughSalesArePaidTwice`, `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

In an independent review. A ledger that took one sale twice passed the deep audit, and no simulated member ever paid a sale.

## What caused it

The rule was added to the ledger alone.

## How it was fixed

The deep audit works out from the history which sales are paid, and holds payments, imports and refusals to that. An eighth of the simulation's fresh seeds, and half of the adversary's, pay a few sales over and over.
The simulation also demands that a payment comes back as already paid only if there was another. The audit cannot, since no line says when an export was refused.

## What it cost

The audit keeps each visitor's sale in memory.
