# A revived purse escaped a freeze

- Kind: security
- State: fixed
- Test: `ledger.TestAPurseThatIsCurrentAgainTakesOverAFreeze`, `ledger.TestAPurseThatIsCurrentAgainTakesOverAClosure`, `ledger.TestAFreezeOfAReplacedPurseReachesItsSuccessor`, `losses.TestSearchFreezesOfReplacedPurses`

## How it showed

A model acting as a tester found it. A registrar froze a visitor's purse. By her own orders she made home name an earlier purse again, loaded that, and paid from it.
A freeze of a purse that had just been replaced was also accepted, and stopped nothing.

## What caused it

A freeze or closure passed only to a purse that had never had keys, and only from the current one.

## How it was fixed

From level 3 both pass to every purse that becomes current, and a freeze of a retired purse freezes the current one too. [The decision](../freezes-across-purses.md) has the options.

## What it cost

A region keeps the old rule until it activates level 3. A freeze that was escaped before then must be ordered again.
