# A recall that is obeyed again after a restore takes a later gift home

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARecallThatIsObeyedAgainLeavesALaterGift`, `audit.TestAPurseThatWasSentHomeForwardsWhatReachesItUntilItIsLoaded`, `losses.TestSearchRecalledPurses`, `losses.TestSearchPursesLoadedSinceARecall`

## How it showed

A review found that a test had been weakened to accept it, and a model acting as a tester showed it on real nodes. A purse is recalled, and is then paid 30.00. Its region is restored from before both, and the 30.00 goes home too.

## What caused it

The region has forgotten that it obeyed, and [a sweep](../recall-register.md) spares only later loads. Nothing dates a corrected gift against a forgotten sweep.

## What was tried

Only on paper. A homecoming could carry its recall's stamp, so that its correction marks the recall as obeyed. But a purse that was empty sends none. And if the purse had also paid locally, that payment is void, and its money must go home after all.

Also on paper: a correction could count a gift as a load, of a trip that its export's date names. But a purse keeps eight trips, so eight gifts would merge the recalled load into a later one, and leave it abroad.

## How it was fixed

From the switch to level 4 [a purse that was sent home forwards all that reaches it](../forgotten-exports.md#a-purse-that-was-sent-home), until its next load. So the gift goes home with or without a restore.
What it is paid after that load stays, however often the recall is obeyed. Money that is returned to such a purse no longer stays abroad while the wallet shows 0.00.

## What it cost

To be paid abroad and spend it there, a member who has sent her purse home must load it first.
