# A member's own money was taken for a load forged in her name

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A thief forged a load of Ada's purse with his own key, and spent it. After the cure she loaded 60 of her own, and the correction took that.

## What caused it

A forgery was taken back from whatever the purse held on the day of the correction.

## How it was fixed

For each credit to a purse whose home was robbed, a confirmation says how much left the purse between that credit and the cure. That counts
as forged money first. The correction takes only the rest, and books what was spent as held twice.

## What it cost

Corrections and confirmations have new fields. After a cure, a confirmation reads the histories of the robbed region's purses, and so takes
longer. What the member herself spent in that time also counts as forged money, to her gain.
