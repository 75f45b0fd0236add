# A cancelled export still got a certificate

- Kind: wrong answer
- State: fixed
- Test: `api.TestACancelledExportComesBackWithItsRefusal`, `api.TestACancelThatComesDuringTheSigningStopsACertificate`

## How it showed

A model acting as a tester paid abroad in a split, and cancelled. Two seconds later a read-only key of the account fetched the export's certificate and handed it in, and the payee was credited.

## What caused it

The route signed a certificate whatever the export's state. Links and drives put a cancel ahead of its export, but a certificate travels alone.

## How it was fixed

An export that waits for the answer to its cancel gets `cannot`. The first fix looked before the signing, which may wait for the backup follower, and the next tester cancelled meanwhile. It now looks afterwards.
A certificate that was handed out before the cancel can still arrive first, as any export that has left can.

## What it cost

A payer who has cancelled has no certificate until the outcome is known. Each certificate takes one more round among the nodes.
