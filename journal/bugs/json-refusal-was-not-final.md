# A payment in JSON was called refused, and then paid

- Kind: wrong answer
- State: fixed
- Test: `api.TestAPaymentWithoutANetworkIsNotRefusedAndThenPaid`, `api.TestAFieldOfANewerVersionIsNotRefusedForGood`

## How it showed
A payment with no `network`, sent to a rehearsal, was `refused` as `bad_address`. The same bytes were then paid where they were meant. One with a field
that only a newer node knows was `refused` as `malformed`. The API document admitted both.

## What caused it
Each was judged by what this node could read, though "refused" speaks for every node for ever.

## How it was fixed
With no `network`, a payer's address that is not of this network gets `wrong_network`. An unknown field gets `too_new`. Both are `not_now`.
The row of `TestABadPaymentGetsAClearErrorAndLeavesItsIDFree` that misspells a field now demands `too_new`.

## What it cost
A misspelt field, and a mistyped payer with no `network`, are no longer final; the detail says what is wrong. An address has twenty check bits, so one payer in
a million passes for another network's, where the signature is then `refused`. Naming the network, as our own clients do, rules that out.
