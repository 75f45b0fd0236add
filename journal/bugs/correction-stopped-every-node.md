# A drafted correction stopped every node

- Kind: crash or hang
- State: fixed
- Test: `audit.TestTheCorrectionForALoadThatNoLedgerWouldMakeIsCarriedOut`, `audit.TestNoReconciliationThatTheTrusteesSignBreaksTheBooks`

## How it showed

An independent review forged a load that named a purse's home, from an account number that the region had never given out. After a restore,
`corrections` drafted a charge for it, and applying that panicked. The entry was committed, so all five nodes would stop, and stop again on
each replay.

## What caused it

The ledger checked that the account it had charged existed, and then looked up the load's payer, which was another number.

## How it was fixed

A load is remembered only if its payer is the very account that was charged, and is no purse. A randomised test now signs reconciliations of
every remedy and purpose, with awkward values in every field, and then restarts, settles, confirms and audits the region. The bound on the
booked loss now counts an order's own loss together with its charges.

## What it cost

Nothing.
