# A newer key cannot read a replaced purse

- Kind: lost data
- State: fixed
- Test: `ledger.TestAReplacedPurseOutlastsAllItsOwnersOldKeys`

## How it showed

The model that fixed [the cancelling of a replaced purse's payments](a-replaced-purses-payment-could-not-be-cancelled.md) found it by reading.
A member who has revoked every key that her old purse had can neither read its history nor cancel what it sent. No money is lost or paid twice.

## What caused it

Home's word alone founds a successor, so its keys may be those of a thief of home's keys. Only a key that the old purse had shows that the two have one owner.

## What was tried

Nothing was built. To let in every key of the successor would show her past to that thief.
A key that an old one has linked could be let in, but a purse that is founded anew has no links. Its deed would have to carry the signature of an old key, which is a new record between regions.

## How it was fixed

From level 4, any key of the current purse reads the retired ones and cancels what they sent, unless it was revoked there. See [A purse reports home](../purse-reports.md).

## What it cost

Until the cure, a thief of three of her home's checkpoint keys can do the same, by founding a successor.
