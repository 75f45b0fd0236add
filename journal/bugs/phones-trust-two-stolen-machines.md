# Phones trust one stolen machine for four weeks, and two for as long as their renewals last

- Kind: security
- State: open
- Test: `home.TestAMonthAfterTwoMachinesAreStolenABrowserTrustsNeither`

## How it showed

With two machines of one region, a thief has one open the other's renewals, by a clock of his own.

## What caused it

Any one peer can open them. So can a region whose time has jumped forward: the renewal that it then gave out stays good when the time is put right.
A thief who joins the region with the machine before it is replaced has captured the region, and may bring that about.

## What was tried

Certificates are now [short, and renewed by peers](phones-trust-a-stolen-nodes-certificate.md). Sharing the seal's key among the peers, so that it takes two or three of them, was not built.
It would raise the number of machines and no more, since a region that is cut off must hold all that renews it.

The wallet's service worker cannot stand in. A browser fetches a new worker from whoever has a good certificate, and the old one has no say.

## Known issue

Whoever steals a node's machine can pose as its region to phones for up to 28 days after the node is replaced, or longer if the region's time once jumped ahead.
With two machines of one region it is up to 26 months, and only a new certificate authority, installed on every phone, ends that sooner.
