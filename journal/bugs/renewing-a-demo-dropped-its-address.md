# Renewing a demo's certificates dropped its address

- Kind: wrong answer
- State: fixed
- Test: `renewal.TestARenewedCertificateKeepsTheHostsOfARehearsalAndGainsNoOthers`

## How it showed

A tester, which was a model, found it. After `renew`, no node of the demo had a certificate for 127.0.0.1, which is the address
that the manual prints.

## What caused it

Only the founding of the demo named its extra hosts.

## How it was fixed

A new certificate names the hosts that its authority was made for. A real network's authority has none.

## What it cost

Nothing.
