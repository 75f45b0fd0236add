# Scans went unanswered after a crush

- Kind: load
- State: fixed
- Test: `door.TestWhoeverComesAfterACrushIsAnsweredThoughResetsAreCostly`, `door.TestADialThatHasOnlyJustGrownLateDoesNotWaitForTheWholeBacklog`, `httpd.TestALoopThatIsBehindAllowsOneHandshakeInABeatUntilItHasCaughtUp`

## How it showed

`drill overload --phones` broke the promise about reads. Of the members who came after the crush had ended, 81 in one run and 865 in another never had their scans answered, while payments were being decided.

## What caused it

A full node reset each hedge as it came, and a wallet answered each reset with another dial. So a phone dialled seven or eight times, where the door's model had four.
The loop could not accept so many, and the queue stood in the kernel. Every dial was then late by the time that the door saw it, even a new member's, and late dials were evicted.
A scan that has lost its first dial has only spare ones left.

## How it was fixed

A wallet stands back after two resets. Handshakes give way to a loop that is behind, and a crushed node puts its newest first dials first: see [one handshake](../one-handshake.md#a-crush).
A dial that has only just grown late has every other late turn, and a scan always makes a last attempt. One run at half the size has kept the promise since.
Before those two changes, a region on half of its machine still broke it, and that was not run again.

## What it cost

A phone whose labels have stopped working, and whose first node is silent, takes six seconds longer to doubt them.
