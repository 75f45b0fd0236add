# A hung node and a closed port passed for a crush

- Kind: load
- State: fixed
- Test: `phone.TestEveryRequestReachesALiveNodeWithinThreeSteps`, `phone.TestThePhonesFailOverAsTheTableSays`, `web.TestThePagesFailOverAsTheTableSays`

## How it showed

A tester, which was a model, stopped the node to which the hostname led, and killed another. In an idle region, Chromium then took 20 s to show a balance, and 12.3 s to scan on a link of 70 ms. Release 0.4 took 7.2 s. Three of sixteen tills were caught as they opened.

## What caused it

A wallet stood back if a dial failed while another had waited half a second and three doors had been tried. The front door counted as one, though it may be the same node as the next. So the wallet relied for twelve seconds on its place at a hung node, and had asked no live one.

## How it was fixed

Only nodes that it can name count, so one of the three must be live. A test plays every way in which two nodes can be down, for each kind of request and four speeds of link.

## What it cost

In a crush, a request that is not urgent may make one more dial before it stands back.
