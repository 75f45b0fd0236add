# Phones trust a stolen node's certificate after the node is replaced

- Kind: security
- State: open
- Test: `client.TestABrowserDoesNotTrustANodesCertificateAMonthAfterItsTheft`

## How it showed

A certificate is good for 825 days, and a browser asks only whether the authority signed it.

## What caused it

A browser knows nothing of the charter, and a page cannot see the certificate that it was served under.

## What was tried

The trustees can [replace the whole authority](authority-could-not-be-replaced.md), and [the Go client goes by the charter](a-stolen-api-key-outlives-its-node.md). Neither reaches a phone by itself.
Short-lived certificates were not built. They would need the authority's key, or one that can do as much for the region, to be on every island through a split of weeks, where it can be stolen too.

## Known issue

Whoever steals a node's machine can pose as its region to phones for up to 825 days, even after the node is replaced. Only a new certificate authority, installed on every phone, ends that sooner.
