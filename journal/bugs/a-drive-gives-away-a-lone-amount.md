# A drive gives its bearer the amount of a lone payment

- Kind: security
- State: open
- Test: `api.TestWhoeverCarriesAStatementCannotReadALoneAmountInIt`

## How it showed

A statement, as every drive and relay carries it, was opened without any key. It gave the exact amount of the region's one payment to another.

## What caused it

Statements carry each pair's totals in the clear. Their digests have no salt, and parcels' labels and sizes [tell more](../../docs/security.md#what-others-can-learn-of-a-payment).

## What was tried

Nodes [no longer give statements to the public](statements-give-away-a-lone-amount.md), which does nothing for a drive. Sealing them was not tried: a drive is inspected and audited
by its statements, with no key, and a region that is added later must read those made before it.

A review built loads that leave statements off the drive. Cargo under retired keys was then not taken in at a region that only boats reach (`courier.TestAStatementFromBeforeARotationIsOldAndNotForged`),
and a drive kept cargo that had arrived (`drive.TestOneDriveServesARoundOfCallsAndEndsUpClear`). It was not kept.

[Lines](../links-on-demand.md) do not help either. A drive needs whole statements for its audit, and a region's total of balances gives a lone amount away as surely as its pair does. On paper, two designs would:
commitments that add up, with blinding agreed by each pair, or salted hashes in the tree with the amounts sealed to every node, officer and trustee. The first hides the totals that the audit prints. The second
ends `audit --drive` without a key. Neither was built.

In a demo with one payment of 1.37, `audit --drive`, given only the drive and the charter, printed that sum as pending, as the pair's value and as the total in flight. It is also what was issued less the balances.
Hiding the pairs therefore gains nothing, and totals that are rounded or blurred are no longer exact. Any fix must end the audit's figures for those who hold no key, which is a documented use.

## Known issue

When few payments pass between two regions, a boat's crew or any region's officers can learn their amounts and roughly when they were made, though not who paid whom.
