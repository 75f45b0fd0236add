# Stranded exports settled one to an entry

- Kind: load
- State: fixed
- Test: `ledger.TestStrandedExportsAreAnsweredAndSettledHundredsToAnEntry`, `ingress.TestRequestsAboutStrandedExportsBringTheirSliceAtOnce`

## How it showed

A tester, which was a model, restarted a region's streams before the outcomes of 40,000 credits had gone home. They settled at 35 to 130 a second, with 200 kB written for each, and no new payment between the two regions landed.

## What caused it

Each request opens the slice of its export, and that alone filled an entry, though the next request lay in the same slice. If its volume was closed, the entry went through the log twice.

## How it was fixed

From level 5, the slice that is open counts only against opening another, so 512 requests share an entry. The proposer brings the slice at the first try. The source takes 256 answers in an entry, where it took 103. [Opening a slice once](../opening-a-slice-once.md) has the figures.

## What it cost

An entry of requests or answers takes longer: at worst three times as long as a full one of imports.
