# History gave fewer lines than it was asked for

- Kind: wrong answer
- State: fixed
- Test: `cli.books.txtar`

## How it showed

`history -n 2000` gave 1,000 lines, and exited 0.

## What caused it

It read one page.

## How it was fixed

It reads as many pages as it needs.

## What it cost

Nothing.
