# After a rollback, a page kept lost lines whose numbers had been taken

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`, `web.TestATillThatIsFarBehindFindsThatItsNewestLineIsNowAnother`

## How it showed

A model left it open with [an earlier fix](a-till-was-blind-after-a-rollback.md). A till was hidden while all five disks went back by one sale, and another sale was made. The till went on showing the first, and never showed the second.

## What caused it

A feed resumed by number alone, and a rollback keeps the history's name.

## How it was fixed

Every feed, standbys included, now begins one line early, and the page compares that line with its own. If the feed skips it, the page reads it from the history within a second. If they differ, the page starts afresh.

A read before every feed was rejected: it adds a request for each till just when a node has died.

## What it cost

One line more for each feed that opens, and one read if it is far behind. Until that read is answered the lost lines stay on the screen. The drills' phones still resume at the last number.
