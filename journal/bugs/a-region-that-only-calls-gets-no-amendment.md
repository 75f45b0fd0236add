# A region that only calls was not given amendments

- Kind: crash or hang
- State: fixed
- Test: `courier.TestARegionThatOnlyCallsIsGivenTheAmendments`, `courier.TestVisitsGoOnWhileAPeerThatIsOwedALineIsOutOfReach`

## How it showed

An independent review found it. A region that reached only one peer, and was not its neighbour, did not hear of that peer's new keys, or of the switch. It then took the peer for a stranger, and its cargo waited.

## What caused it

Amendments go only from a caller, and a call was [no longer returned](../links-on-demand.md). The visits that should have made up for that were put off by every other errand, and those never end while one trading peer is dark.

## How it was fixed

Once there is an amendment, a caller is called back until one call to it has been welcomed under that charter. Visits keep their own time.

## What it cost

One call back for each such peer, after each amendment or change of leader. It was not measured.
