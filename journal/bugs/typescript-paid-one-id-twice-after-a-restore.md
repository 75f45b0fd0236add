# The TypeScript client paid one id twice after a restore

- Kind: lost data
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

A model acting as a tester ran a job that pays abroad under its own id. After a restore that forgot the payment, the same job paid again.

## What caused it

The client signed every id for the present generation, so the restore did not void the retry. Refunds shared the line.

## How it was fixed

It follows the Go client's rule: only an id that this process made is signed for the present generation. A caller may state the generation.

## What it cost

In a region that has lost history, a program that brings its own ids must give `generation` too.
