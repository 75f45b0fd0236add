# A thief reads a purse after the cure

- Kind: security
- State: open
- Test: `api.TestAThiefsKeyReadsNoPurseAfterTheCure`

## How it showed

A thief gave a purse his key with stolen checkpoint keys. After the cure he could not spend it, but still read its balance.

## What caused it

A read asks only whether the purse lists the key. Until home restates the purse, nothing tells his key from its owner's.

## What was tried

Feeds of such a purse are refused already. To refuse every read would shut the owner out too, for as long as a split lasts, and her wallet could no
longer show why she cannot pay. That needs an answer of its own in the API and the pages, and has not been tried.

## Known issue

After the cure for stolen keys, the thief can still read the balance and history of any purse that he gave a key, until cargo from that purse's home arrives.
