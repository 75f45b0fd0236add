# The wallet destroyed the only key to a purse

- Kind: lost data
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

A restore forgot a member's account. The wallet said that the money was still in the account, and to take a new invitation she had to set the device
up again. That deleted the key, which was all that could spend her purse on another island.

## What caused it

The wallet took any refusal to read the account for a revocation, and a revoked key for a useless one.

## How it was fixed

No key is deleted. The first screen of a device with no account, and Devices, offer a way back to each earlier key. The wallet no longer says where
the money is when it cannot know.

## What it cost

A removed key stays on the device until the site's data is cleared.
