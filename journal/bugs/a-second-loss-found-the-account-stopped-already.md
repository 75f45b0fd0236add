# A revoked key stayed, if its account had been stopped before the purse's region was restored

- Kind: security
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 100,000 random stories, both a member's home and her purse's region were restored from before she revoked a key. A stop then froze her account for another reason.
The purse's region was restored again, from a backup that knew of the revocation. Its confirmation said so, and no stop was drafted.

## What caused it

An account was stopped at most once on a peer's word for each loss of history at home. That keeps a thawed account from being frozen again and again, but assumes that the peer never learns more.

## How it was fixed

After the switch, a stop also notes the peer's last loss. A later one allows another stop.

## What it cost

An account that a registrar has thawed can be frozen once more, if the purse's region is restored to books that remember the freeze.
