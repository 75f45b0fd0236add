# A restore stops phones that have no signal

- Kind: crash or hang
- State: open
- Test: `web.TestAPhoneWithNoSignalPaysAfterARestore`

## How it showed

A tester, which was a model, restored a region while a phone had no signal. None of that phone's codes paid, and the till kept saying to scan the same code again.

## What caused it

A sale's link tells such a phone of a new era, but not of a new generation. So it signs for the old one, which the region refuses as `before_restore`.

## What was tried

Only on paper: the link could give the generation too. But a false link could then have the phone sign for a generation to come, under which the order could not be called off either. That needs a way out first.

## Known issue

The phone pays again once it has reached its region. No money is lost.
