# A wallet that had removed a device let it return after a restore

- Kind: lost data
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`, `web.TestARemovalIsGivenAgainThoughItsLossIsLearntDuringAnothersCheck`

## How it showed

Ada removed a stolen phone, and her region was then restored from an older backup. Her wallet still held the order, listed the phone among her devices again, and did nothing.

## What caused it

A saved order was never given afresh, which is right for a payment. But a removal takes no money, and a removed key never rightly returns.

## How it was fixed

The wallet keeps its removals for good. When its region's generation has risen it reads the account, and removes again any such key that is alive, which the fence lets through.
It repeats only what its present key signed, so a device that is given a new key after a theft does not repeat the thief's orders.
The command line keeps no order once it has printed the answer. [The rest is open](restore-revives-a-key-at-home.md).

An independent review found that a removal which was undecided at the restore was skipped until the next visit, if its loss was learnt while an older removal was being checked. The wallet now looks once more.

## What it cost

A wallet that has removed a device reads its account every two seconds while its region is fenced, and once on opening ever after. A thief's wallet repeats its removals too, as he could by hand.
