# A scan of two requests

For each payment Chromium asked a node for five things: `/wallet`, the charter, the payee, `/worker.js` and the order. Only two were about the
payment. With forty regions the charter was 79 KB, encoded afresh each time, and the member waited for it.

| How a phone learns that its copies are old | |
|---|---|
| Ask each time, with an ETag | Saves the bytes, but not the requests or the round trip |
| Keep them for an hour or a day | A trial did this. After a restore a phone would sign for the wrong generation until its hour was up |
| Every answer names the charter and the pages | Chosen. The payee's answer brings the news, before anything is signed, for about 45 bytes |

The charter is named by its hash and not by its count of amendments, because a restore takes the count back. A page heeds only the node that it is
using, or the console, which asks all five, would fetch the charter every second while one lagged. The same header names the node, for [hedging](hedging.md).

The browser's own two requests needed other means. It asks for `/wallet` while it starts a stopped worker, unless the worker has declared static routes.
It checks `/worker.js` after each page, unless the HTTP cache may answer. So the worker's URL now names its edition, and may be cached for ever;
a page that hears of another edition registers another URL. A node that is asked for an edition that it does not have, as during an upgrade, gives
its own and forbids caching it.

What remains: the standard makes a browser check its worker past the cache once a day, so a member's first scan of a day has one conditional request more,
which nobody waits for. The drills do not play it. A page that asks its region nothing learns nothing, so enrolment and the visitor's screen now ask `/readyz`.

## Why the earlier checks missed it

The test that compares the drill with Chromium demanded only that the drill send no less. Nothing said what a scan ought to cost. A test now lists
the two requests, and fails on a third. No test had ever changed the pages under a phone, either; that one now does, through a proxy that renames the edition.
