# A sale that the first pages paid can be paid again from the other account

- Kind: lost data
- State: open
- Test: `audit.TestASaleThatTheFirstWalletPaidUnfiledIsNotPaidFromTheOtherAccount`

## How it showed

It is what is left of [a first visit that named no sale](a-first-visit-at-level-2-names-no-sale.md). After a migration, a phone pays a code with the pages of 59ff19d, below level 3 or at its fifth try. Later the member pays the same code from her purse, or from home if the purse had paid.

## What caused it

The payee's region filed no sale. Level 4 looks for the old ids, but those are one account's, and an import carries none. All that the payee's region has of a payment from abroad is a line.

## What was tried

A model acting as a tester had the activation of level 4 file each account's lines by their memos, as a migration does. In eleven lines, that stopped the second payment both ways while the first was in the open volume.
Once that volume was closed the sale was paid twice again, since no entry may read one. The trial also read the whole open volume in one entry, and the deep audit called its rows forged.
A whole fix needs a new kind of entry, by which the leader brings closed volumes' sales in batches, and a rule for it in the audit.

Two others were only weighed. To search the payee's old lines at each sale would put an exhibit on every sale of an old shop, and on imports. To have the wallet ask the other account for the old ids would not hold in a split, or on a plain phone.
Nor is there a stricter rule to be had: a code has no date, so to refuse the old ones from a second account would refuse every traveller at an old shop.

## Known issue

It takes a migrated network, and a code that is still about when she changes account. The shop sees both payments under one reference, and can refund one.
