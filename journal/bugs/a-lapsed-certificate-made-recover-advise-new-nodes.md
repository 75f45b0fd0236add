# A lapsed certificate made `recover` advise new nodes

- Kind: wrong answer
- State: fixed
- Test: `recover.TestAHomeWhoseCertificateHasLapsedNeedsOnlyANewOne`

## How it showed

A tester, which was a model, found it. The copy of a home had sound keys and a lapsed certificate. `recover` advised `--replaces`,
which takes another signing and voids the old keys. It passed over a good certificate in the folder.

## What caused it

It always preferred the home's certificate, and gave one hint for every failure to join.

## How it was fixed

A fault of the certificate is an error of its own. `recover` then tries the folder's, and otherwise asks for a new one.

## What it cost

Nothing.
