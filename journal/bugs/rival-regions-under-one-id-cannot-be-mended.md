# A fork in which both branches added a region under one id cannot be mended

- Kind: crash or hang
- State: open
- Test: `charter.TestBranchesThatAddedDifferentRegionsUnderOneIDCanBeMended`

## How it showed

The trustees signed two amendments of one number. One added Holm as region 3, and the other Voe. No later amendment could bring the two charters to one state.

## What caused it

A region keeps its id and its name for ever, since both are in addresses and streams. No amendment removes one.

## What was tried

A quorum is a majority, and `sign` refuses a rival to what the trustee has signed on that machine. [An id now follows from the name](two-branches-gave-the-next-id-to-different-regions.md).
What remains takes a trustee who signs both, and then either two names with one id, which is one pair in 65,280, or a quorum that does not use `sign`.

Letting an amendment give the id to the other region was rejected. A payment names its payee by id and number, so money on its way to Voe would be credited to strangers on Holm.
Voe's signed history names the id too, so it could not go on under another.

No rule for choosing ids can prevent it: there are more names than ids of 16 bits, and two branches cannot see each other. Two designs remain, and neither is built. Wider ids would change every
order, address and stream. Or an amendment could give the id away in a new generation, as a cure does, and void the other region. That needs rules for the loser's purses, its
pending payments and its members' money, and then a search of them as thorough as that of a restore.

A smaller form of the second was weighed: give the id away only if the losing region has never traded. But the charter cannot know that. During a split its payments may be at sea,
or waiting in a third region, and each region would have to refuse or take the amendment by its own books, which forks the charter again.

## Known issue

If the trustees sign two rival amendments that each add a region, there is one chance in 65,280 that both get one id, and the network then stays divided for good.
Add a region only from a charter that is known to be up to date.
