# A cancelled export still got a certificate

- Kind: wrong answer
- State: fixed
- Test: `api.TestACancelledExportComesBackWithItsRefusal`

## How it showed

A model acting as a tester paid abroad in a split, and cancelled. Two seconds later a read-only key of the account fetched the export's certificate and handed it in, and the payee was credited.

## What caused it

The route signed a certificate whatever the export's state. Links and drives put a cancel ahead of its export, but a certificate travels alone.

## How it was fixed

An export that waits for the answer to its cancel gets `cannot`. A certificate that was asked for before the cancel can still arrive first, as any export that has left can.

## What it cost

A payer who has cancelled has no certificate until the outcome is known.
