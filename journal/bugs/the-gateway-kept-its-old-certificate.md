# The gateway kept its old certificate

- Kind: crash or hang
- State: fixed
- Test: `ussd.TestARenewedCertificateIsServedOnceItsKeyIsThereToo`

## How it showed

A model acting as a tester renewed the certificate on the disk. The gateway went on serving the old one.

## What caused it

It was read once, at the start.

## How it was fixed

It is read at each handshake. While the two files are no pair, the last good one is served.

## What it cost

Two small reads for each connection.
