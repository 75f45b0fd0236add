# A till's "Refunded" could be three seconds old

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillAsksTheRegionBeforeItCallsASaleRefunded`

## How it showed

It was left over from [an earlier fix](till-called-a-paid-sale-refunded.md). A refunded code was paid again just as the till's feed failed. For three seconds the till
said "Refunded", even on a screen that was opened after the payment, and even if the browser had told it that the feed was broken.

## What caused it

The verdict rested on the feed's being live. That lapses only after three seconds, so that a change of leader goes unseen. A node that has lost its region also keeps its feeds for two.

## How it was fixed

The till says "Refunded" or "Partly refunded" only after a read of the account, which sees every acknowledged payment, and once it has all the lines up to that read.
It reads again for each screen, each change in the sum, and each new feed. A broken feed takes the verdict away at once.

No screen can know of a payment before word of it comes, and a payment does not wait for tills. So the verdict gives the time of its read, to the second, and stays true of that time.
If a network falls silent, that dated verdict stays for the two and a half seconds that it takes to notice.

## What it cost

One read for each refunded sale that is shown, and "Checking for refunds…" until it is answered, or while the feed changes nodes.
