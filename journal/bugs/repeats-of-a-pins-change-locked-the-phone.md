# Repeats of a PIN's change locked the phone

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestLateRepeatsAreNoTriesAtThePIN`

## How it showed

A model acting as a tester changed a PIN, and delivered that session's callbacks twice more. The phone was locked.

## What caused it

Each bore the old PIN, and only one step was remembered as no new try.

## How it was fixed

Each session remembers the try that was judged.

## What it cost

Nothing.
