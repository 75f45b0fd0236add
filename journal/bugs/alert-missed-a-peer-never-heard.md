# No alert fired for a peer that was never heard

- Kind: wrong answer
- State: fixed
- Test: `api.TestPeerSilentCanFireForAPeerThatWasNeverHeard`

## How it showed
A region with exports pending for a peer that it had never reached gave Prometheus nothing on which `PeerSilent` could fire.

## What caused it
The series of the time since a peer was heard was left out until it had been.

## How it was fixed
It is `+Inf` until then.

## What it cost
A new region warns of each peer until their first contact.
