# The Go client's `Send` paid a second time after a restore

- Kind: lost data
- State: fixed
- Test: `api.TestSendDoesNotPayAgainWhatALostHistoryPaid`, `order.TestAnIDThatIsOlderThanTheCharterMayHaveBeenSentByAnother`

## How it showed

It was left over when [the command line was fixed](a-retry-by-id-paid-again-after-a-restore.md). A program paid, and a restore forgot the payment.
The program was given the new charter and sent the same id again, as the package tells it to. It paid again.

## What caused it

`Send` signed every order for the generation in its charter. So the region could not tell that the order might be one that it had forgotten.

## How it was fixed

A program remembers the latest ids that it had from `NewID`, and the earliest generation for which it signed each. `Send` signs for that one, or for the
charter's if the id has never been signed. Any other id is signed for generation 0. So is one that was made over ten seconds before the client and never
signed here, since another program may have sent it. A region that has lost history gives the receipt if it has one, and otherwise says `before_restore`.

An id's date is not used, since a lost clock can give the same date twice. An enrolment, whose id is fixed by its invitation, is signed for the charter's generation.

## What it cost

In a region that has lost history or been restarted after a fork, a program must save the generation with each id and use `InGeneration`, if it makes its own ids,
keeps them from run to run, or makes over 32,768 ahead of their use. An id that was turned away under a stale charter stays so: use a new one. The memory takes a few megabytes at most.
