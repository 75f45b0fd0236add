# A plain phone's reply waited for the office

- Kind: crash or hang
- State: fixed
- Test: `ussd.TestNeitherTheOfficeNorAHeldLockMakesAReplyLate`

## How it showed

A model acting as a tester ran `ussd link` while the region was silent, and dialled. The reply took 29 s, not six.

## What caused it

`link` held the phone's lock while it asked the region, and a callback waited for that lock with no deadline.

## How it was fixed

`link` asks without the lock, and the wait for the lock ends with the callback's time.

## What it cost

A held lock is polled every 10 ms.
