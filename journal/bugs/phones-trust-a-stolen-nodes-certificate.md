# Phones trusted a stolen node's certificate for years after the node was replaced

- Kind: security
- State: fixed
- Test: `home.TestABrowserDoesNotTrustANodesCertificateAMonthAfterItsTheft`, `home.TestRenewalsOutlastEveryPeerThatTheyWereSealedTo`, `cli.renewals.txtar`

## How it showed

A certificate was good for 825 days, and a browser asks only whether the authority signed it.

## What caused it

A browser knows nothing of the charter, and a page cannot see the certificate that it was served under.

## How it was fixed

A certificate now has at most 28 days left. The authority signs 26 months of weekly renewals in advance, and the node holds them only under seal to its peers' cargo keys.
Any one peer opens the one that is due by the region's time, and only for a node that is still in the charter. It also seals them to newcomers.
So a split of any length needs no authority, and no island holds a key that can certify. [What is left](phones-trust-two-stolen-machines.md) is open.

## What it cost

A certificate's file has a new format, of about 400 KB, and is made with the other nodes' cards beside it. Nodes ask each other one new thing.
Phones refuse a node that has heard from no peer for three weeks, or whose region's time is that far behind. A phone whose own clock is three weeks fast may refuse any node.
A certificate that was made when the roll had only nodes that never run again is not renewed: `init join` warns of that, and `status` does 20 days before it lapses.
