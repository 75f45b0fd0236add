# Each hung leader doubled the next stall of trade

- Kind: load
- State: fixed
- Test: `courier.TestEachLeaderThatHangsIsAwaitedNoLongerThanTheFirst`, `courier.TestPatienceComesDownToWhatRepliesTake`

## How it showed

A tester, which was a model, froze a region's leader three times, with sound trade between. Payments from abroad stood still for 15, 32 and 65 s, though another node led at once.

## What caused it

A caller doubled its patience with a region at each late reply, and nothing lowered it while the caller's process ran.

## How it was fixed

The longer patience belongs to the node that was late, so another starts afresh. Once calls to that node have stood for as long as it is given, that comes down to four times its slowest reply meanwhile.

To lower it at any prompt reply would be wrong: each call begins with a prompt answer to its hello, so a peer that is slow over parcels would never be given long enough.

## What it cost

A peer that is always slow must earn its longer patience again after each election. A hung leader still stops trade for 15 s.
