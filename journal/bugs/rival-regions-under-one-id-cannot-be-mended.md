# A fork in which both branches added a region under one id could not be mended

- Kind: crash or hang
- State: fixed
- Test: `charter.TestBranchesThatAddedDifferentRegionsUnderOneIDCanBeMended`, `audit.TestWhatWasSentToADisplacedRegionGoesBackToItsPayers`, `audit.TestARegionThatHasRunIsNotDisplaced`, `rival_regions.txtar`

## How it showed

The trustees signed two amendments of one number. One added Holm as region 3, and the other Voe. No later amendment could bring the two charters to one state.

## What caused it

A region keeps its id and its name for ever, since both are in addresses and streams. No amendment removes one.

## What was tried

A quorum is a majority, and `sign` refuses a rival to what the trustee has signed on that machine. [An id now follows from the name](two-branches-gave-the-next-id-to-different-regions.md).
What remains takes a trustee who signs both, and then either two names with one id, which is one pair in 65,280, or a quorum that does not use `sign`.

Letting an amendment give the id to the other region was rejected. A payment names its payee by id and number, so money on its way to Voe would be credited to strangers on Holm.
Voe's signed history names the id too, so it could not go on under another.

No rule for choosing ids can prevent it: there are more names than ids of 16 bits, and two branches cannot see each other. Two designs seemed to remain. Wider ids would change every
order, address and stream. Or an amendment could give the id away in a new generation, as a cure does, and void the other region. That needs rules for the loser's purses, its
pending payments and its members' money, and then a search of them as thorough as that of a restore.

A smaller form of the second was weighed: give the id away only if the losing region has never traded. But the charter cannot know that. During a split its payments may be at sea,
or waiting in a third region, and each region would have to refuse or take the amendment by its own books, which forks the charter again.

The second was then tried on ledgers in memory, with the loser treated as a thief of the winner's keys. The charters met, and both audits were clean. But a member's settled payment to the loser went to
the winner's treasury, while what he had been paid from there was taken back. Purses, wallets and the loser's own members were not tried. It also needs a new generation, which this bug's test does not raise.

Each of those tried to undo the loser's trade. These prevent it:

| Design | Why not |
|---|---|
| An earlier amendment reserves the id, and every region acknowledges it | Every addition takes two rounds of signatures, and one dark island stops it |
| Ledgers trade with a joiner only once statements show that the others have it | A new condition on imports, statements and relays, which every restore must carry |
| Each branch keeps its own region, outside the charter's hash | No audit could verify both regions' statements |

## How it was fixed

The amendment that adds a region is its own reservation. `init found` refuses until most of the founding regions list the new one, or half of them with the first.
That electorate is the same on every branch, so at most one rival ever runs. The other has no members, no money and no signed history.

So the winner may displace it: an entry with another name replaces a region that was added at level 2. It must raise the generation, which sends back whatever was pending for the loser.
`amend --displace` demands the same majority. A ledger that has heard from the loser rejects the amendment, and stays on its branch as before.

The test's premise changed: both branches now raise the generation, where one made an amendment that changed nothing. It still demands that one mend fits both.

## What it cost

- A region cannot be founded while most founding regions lack its amendment. For one that is out of reach, `--held-by` takes an operator's word.
- Both rivals can still run if that word is false, or if a founding region is restored to before the amendment and then takes the other. Then the fork stays.
- With three rivals for one id, none may have a majority. Regions that were added at level 1 are never displaced, since e1dfa224 founds them unasked.
- Nothing in a certificate names its destination but the id. One for the loser's treasury that is handed in by hand at the winner, before the mend, is credited there.
