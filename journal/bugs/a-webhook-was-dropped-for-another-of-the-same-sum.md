# A webhook was dropped for another of the same sum

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestALineThatIsOutOfReachIsNotTakenForAnotherOfTheSameSum`, `webhook.TestALineThatWasReadSinceTheRestoreIsNotNeededAgain`

## How it showed

By reading, and then in a test. A restore forgets a shop's last payment, another of the same price takes its place, and that goes out of reach before the forwarder runs again. The shop heard of neither.

## What caused it

[A line that is out of reach was known by its balance](a-quiet-accounts-webhooks-need-the-archive.md), in any history. In a shop with one price, that tells nothing.

## How it was fixed

Another balance still shows that a line is gone. The same balance vouches for it only in the history in which it was last read, whose name is now saved. Otherwise the forwarder waits, and says why.

## What it cost

After a restore or a restart of the streams, a quiet shop's webhooks need the volume of its last line once. If that is lost, they wait for ever.
