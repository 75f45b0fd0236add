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

Certificates of four weeks were built, and then undone. The authority signed 26 months of weekly renewals in advance, and a node held them only under seal to its peers.
A peer opened the one that was due by the region's time, and only for a node still in the charter. That ended one stolen machine's use in 28 days, but honest faults then shut phones out:

- A blackout that wipes the clocks goes uncounted. In a test the region came back and took orders, and none of a node's four peers would renew it for a phone whose clock was 29 days on.
  So after a month without power, or shorter blackouts that add up to three weeks, nobody could pay by phone until an operator set three clocks.
- When five nodes were replaced in the order of `nohomes.txtar`, the first had its renewals sealed only to dead machines, and was never renewed.
- A phone whose own clock was three weeks fast could refuse every node.

The first cannot be mended within that design: a peer that does not know the date must either withhold the renewal, or give it early, to a thief too.
Nor did it stop a thief of two machines, who had one open the other's renewals. Power cuts are commoner than thefts, and people must go on paying, so the old bug is the lesser.
`home.TestPhonesTrustANodeForTwoYearsWithNoHelpFromPeersOrClocks` holds any further attempt to that.
So no program alone can pass both tests: whatever lets a node serve for two years unaided is on the machine that the thief has.

The wallet's service worker cannot stand in. A browser fetches a new worker from whoever has a good certificate, and the old one has no say.

Revocation was tried in Chromium 156 and Firefox 153, with their default settings, an installed authority, and servers on loopback. The list of revoked certificates was served, and the OCSP responder answered 503, as it might in a split.

| Certificate | Chromium | Firefox |
|---|---|---|
| Good | Loads | Loads |
| Self-signed | Refuses | Refuses |
| Revoked, and names the list and the responder | Loads, and asks neither | Loads, once the responder has failed. It never asks for the list |
| The same, and demands a stapled answer, which the server lacks | Loads | Refuses |

So only stapling works, and only in Firefox. A stapled answer must be renewed, so it would shut phones out after a blackout, as the short certificates did.

## Known issue

Whoever steals a node's machine can pose as its region to phones for up to 825 days, even after the node is replaced. Only a new certificate authority, installed on every phone, ends that sooner.
