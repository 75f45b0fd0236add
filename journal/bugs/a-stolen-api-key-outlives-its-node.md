# The Go client trusted a stolen API key after its node was replaced

- Kind: security
- State: fixed
- Test: `client.TestAReplacedNodesCertificateIsNotTrusted`

## How it showed

A client whose charter had replaced a node still trusted that node's certificate. It did so even a year after the certificate had lapsed.

## What caused it

Nothing revoked one certificate. The Go client also allows two years' grace, since it cannot tell a lapsed certificate from a clock that is fast.

## How it was fixed

A certificate names its node, and a node's id never returns. So the Go client and the command line refuse the certificate of any node that their charter has replaced. The exception
is a call to that node's own address by name, as `vouch` makes to one that is still leaving. [Phones still trust it](phones-trust-a-stolen-nodes-certificate.md).

## What it cost

Nothing.
