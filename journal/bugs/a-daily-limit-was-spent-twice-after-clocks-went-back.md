# A daily limit was spent twice after clocks were put right

- Kind: lost data
- State: fixed
- Test: `audit.TestALimitIsNotSpentTwiceWhenClocksArePutRight`, `audit.TestAReaderWhoseDateIsBehindAPaymentSeesItCounted`

## How it showed

A model acting as a tester found it. Under a limit of 50.00 a member paid 49.99, then 0.01 while the clocks were six minutes fast, and 49.99 again once they were right.
With no fault at all, a read just after a payment could show the whole limit as left.

## What caused it

An hour's payments were kept under the date of the last, and whatever was dated after the present was dropped. A reader's date can be 2 ms behind the ledger's.
A payment under clocks that were a day fast also erased the true day's count. The treasury's limit had the same code.

## How it was fixed

From level 3 a payment counts for a day on either side of its date, and the last 32 hours with payments are kept even when they no longer count. Reads count so at every level.
The activation records the hash of the orders before it, so the deep audit knows which rule decided each order whatever its date.

Counting all later dates was rejected: a refusal writes nothing, so clocks that were a year fast would lock a member out for a year.

## What it cost

A member's row of spending grows to some 300 bytes. After clocks go back, her limit can stay spent for up to two days.
What she pays while the clocks are over a day fast belongs to another day: the ledger has no other date.
