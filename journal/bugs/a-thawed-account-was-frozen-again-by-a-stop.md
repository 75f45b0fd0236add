# An account that registrars had thawed was frozen again by a stop

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnAccountThatRegistrarsThawedAfterALossIsNotFrozenAgain`

## How it showed

An independent attack on [an earlier fix](a-rolled-back-home-thawed-the-purse-that-knew-of-a-freeze.md) found it. Skerry was restored from a backup that had Ada's freeze. Registrars then thawed her, and `corrections` drafted a stop to freeze her.

## What caused it

Her next load overtook the restatement of the freeze, so the purse took the freeze for forgotten, and then passed over the older word that showed otherwise. After a cure, no word cleared a doubted freeze at all.

## How it was fixed

Any word that tells of a freeze clears both flags, even one that has been outranked. Home knew of the freeze then.

## What it cost

Nothing.
