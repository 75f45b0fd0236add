# The leader's stolen key keeps its region's true cargo off a relay

- Kind: security
- State: fixed
- Test: `courier.TestJunkUnderTheSendersOwnKeyDoesNotKeepItsCargoOffARelay`

## How it showed

Junk under the same key as the true parcel, for the same records or up to the quota, kept it off a relay.

## What caused it

A relay sees only a label and one signature. Those of the thief and of the node are the same.
Keeping [each key's parcels by themselves](one-key-keeps-true-cargo-off-a-relay.md) ended the attack only for retired keys and for those of the other four nodes.

## How it was fixed

The source goes round the key. When cargo that it has given a relay is overdue, a sibling drawn at random cuts the oldest records from its own ledger and seals them,
and the relay keeps those beside the junk. It begins with level 2.

Three signatures on each label would change the frame, and cost a round of signing for every parcel. No rule at the relay can work: keeping both parcels of one range, or
the lower range, only tells the thief what to label. So the old test, which gave both parcels to a hold and wanted the true one kept, asked for what no hold can promise.
The new one fills a running relay with junk for the very records, under the leader's key, and wants the payee credited with the source out of reach.

## What it cost

Under attack, 16,384 records pass in each half hour to an hour. With no attack, cargo that waits long at a harbour has that many records held twice.
