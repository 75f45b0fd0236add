# A long purse could keep a confirmation from being made

- Kind: crash or hang
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A thief with a region's keys gave a purse his own key, and had it pay itself 70,000 times. After the cure, one page of the confirmation read all 140,000 lines, and
kept them in memory. He can write a thousand times as many. Three nodes must read a page within five seconds, and without it no correction between the two regions can be drafted.

## What caused it

The bound on a page's lines was checked only between purses, and counted only lines from before the cure. Each line of a payroll also read the whole order again.

## How it was fixed

A purse of more than 65,536 lines is not read for that page. If it has had only its owner's keys, forgeries are taken back from it as from any account. Otherwise it is
[summed on pages of its own](a-theft-from-a-very-long-purse-is-not-worked-out.md). Every line that is read counts towards the page, and each order is read once.

## What it cost

A flag in confirmations.
