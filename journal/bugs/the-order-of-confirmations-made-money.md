# The order of confirmations made money

- Kind: lost data
- State: fixed
- Test: `audit.TestWhatAnEmptyTreasuryCouldNotPayIsNotGivenToItLater`, `audit.TestEachMemberHasWhatIsTheirsThoughTreasuriesAreEmptyAndConfirmationsLate`

## How it showed

A tester of the operator's tools found it, on real processes. Ben was paid 70 from one region and paid it to another, and a restore forgot both. The second region confirmed
first, while the treasury was empty. In the end the treasury held 70 that nobody had issued, and the audit passed.

## What caused it

What the treasury could not stand in for was booked as held twice, for good. When the money came, the treasury was given it all the same. So it was too if the account was gone,
or was the treasury's own, or if a forgotten issue was made again after the correction.

## How it was fixed

What the treasury cannot pay is its own debt. It repays that as any account does, out of what it is given next: the money is destroyed, and is no longer held twice. So the books
end as if the treasury had had the money first.

## What it cost

A treasury that could not stand in can pay nobody until it has been given that much, and an issue goes first to that debt. The store's rows change their meaning, under a format number shared with other fixes.
