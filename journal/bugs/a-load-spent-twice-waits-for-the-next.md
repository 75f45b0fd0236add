# A load that was spent twice was repaid only by the next

- Kind: lost data
- State: fixed
- Test: `audit.TestALoadThatWasSpentTwiceIsCollectedAtHome`, `losses.TestSearchAfterALoadSpentTwice`

## How it showed

A model acting as a tester showed it on real nodes. A purse spent its 50.00 abroad, a restore forgot that, and it spent them again. The loop ended with `NOT COLLECTED`, and that treasury stayed short, though she had enough at home.

## What caused it

Home paid a purse's debt only out of what came back from it, since nothing but the other region's word shows the debt.

## How it was fixed

Home's round now asks the trustees about the rest, by name, until all that it has paid for the purse equals its loads. One loss lets each load be spent once more.
The loss search no longer excuses such a debt after a single loss.

An earlier try added the loads to what came back, as for a retired purse. That failed `TestAPursesDebtBeyondWhatItSentHomeIsListedAndNotCollected`: a made-up charge of 70 was taken whole from a member who loaded 40.
To hold the purse until its region is reconciled would prevent the second payment, but would let one silent peer stop visitors' local payments.

## What it cost

A captured region can have the trustees asked to charge a member her loads again. Nothing is booked unless they approve that very question.
A debt beyond her loads, as when a gift was spent twice or a load three times, still waits for her next load. [`recover` goes on naming it](recover-said-done-with-a-debt-uncollected.md).
