# `corrections` held all of a region's trade in memory

- Kind: crash or hang
- State: fixed
- Test: `audit.TestCorrectionsNeedNotHoldAllTradeInMemory`, `audit.TestAConfirmationThatChangesWhileItIsReadIsMissing`

## How it showed

The command took some 450 bytes for each export ever traded, which comes to 13 GiB after one flood. It is the only way to put the books
right after a restore.

## What caused it

It read every confirmation whole, and joined all their pages before comparing them.

## How it was fixed

It verifies each page and keeps only its place in the file. It then compares two regions' lists in one pass, with one page of each in
memory. What it keeps grows only with the corrections that it finds.

## What it cost

Each page is read and verified twice, so a confirmation must be a file, and not a pipe.
