# A stolen API key outlives the replacement of its node

- Kind: security
- State: open
- Test: `client.TestAReplacedNodesCertificateIsNotTrusted`

## How it showed

A client whose charter had replaced a node still trusted that node's certificate. It did so even a year after the certificate had lapsed.

## What caused it

Nothing revokes one certificate. The Go client also allows two years' grace, since it cannot tell a lapsed certificate from a clock that is fast.

## What was tried

The trustees can now [replace the whole authority](authority-could-not-be-replaced.md), which ends every old certificate for a client that has the amendment. Revoking one was not tried.
The likely fix is to name API keys in the charter for the Go client, and to give browsers short-lived certificates.

## Known issue

Whoever steals a node's machine can pose as its region to phones for up to 825 days, and to the command line for two years more, even after the node is replaced. Only a new certificate authority, installed on every phone, ends that sooner.
