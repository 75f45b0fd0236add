# The pages

> **Since this was written:** an abandoned order is no longer sent at the next visit, and every order takes a tick in a box.
> See [What the pages may say](evidence.md).

Little here was a contest of numbers. The options below were weighed on paper unless a run is named.

## A purse, when the key is at home

A browser keeps a key for one origin, and each region has its own hostname. A traveller on Holm has a key that only
Skerry's pages can use, and Skerry may be cut off for weeks.

| Option | |
|---|---|
| One hostname for all regions, answered differently in each village | Any one captured region could serve a page that signs with every visitor's key |
| A second key at Holm's origin | The member must reach Holm's pages before leaving, which a split prevents |
| Keep home's pages on the phone, and let them call Holm's API | Chosen. The API already took any origin, as it has no cookies |

A service worker keeps every file, and answers from its copy first, so a home that hangs delays no file. All files
share one ETag, and the worker refuses an edition whose files disagree: during an upgrade one hostname serves two. The
price is that a new release shows at the second visit. The test kills all five of home's nodes before the phone scans.

Holm's till links to Holm's wallet, which has no key, so it asks where the visitor is from and passes the link on.

## Getting round a node

With one name for five nodes the browser chooses, and a page cannot make it leave a node that accepts connections but
is cut off or paused. Nor can a console find the leader, which alone knows the links. So a node's certificate also names
`nodeN.HOSTNAME`, and the pages go round those. Where the DNS lacks them, a dead node is left to the browser's own
fallback among addresses, which the tests cannot show: there, nodes differ by port.

## Never twice

The signed bytes are saved, with a sync, before they are sent. Three gaps remained, each found by reading:

- A reload while that save is under way would draw the form again with a new id. The id now lives in the history entry.
- Each scan of a till's code opens a new tab. The id is therefore a hash of the sale, and of how many times it has been
  refused, since a refusal uses an id up and the member may come back with more money.
- A double tap on Review could land on Pay. The first cure ignored all clicks in a form's first half second, and at once
  swallowed a real one from the script that takes the screenshots. Now only a tap at the same spot is dropped.

The first outbox held a Web Lock for each order, so that a tab knew of every attempt. A phone may suspend a tab that
holds one, so it went: any tab may send, and an order that two pages have handled is treated as in doubt.

The till matches on memo and amount, not on the order's id, because an import does not carry the id.

## What looking found

- A region doing 9 payments a second was plotted at 302. The console took the highest of the nodes' rates, and a
  restarted node counts its catching up. It now takes the leader's.
- The first emblem, a hill and a sun, was everybody's sign for a missing picture.
- At 360 px the map of three islands showed only the middle one.

Forty regions sit on a staggered grid, and a test checks that no two labels meet.

## How far it is checked

The tests install the authority in Chromium's own store instead of ignoring certificate errors, so its name constraint
is exercised too, and they press every control by keyboard. Six faults were planted together: a random id for a sale, no
resending at start, a passing refusal taken as final, a till that ignores the amount, no guard in the CSV, and a worker
that serves nothing. All seven tests aimed at them failed.

Two tests at first timed out waiting for the worker to control the page. What matters to the next visit is that the
worker is active; waiting for that, none has timed out.

By hand, and not in `make test`: axe-core found no violation in 18 views, light and dark, and `zbarimg` read
the till's code from a screenshot. No real phone, screen reader, Safari or Firefox has been tried.

`go test ./internal/web` took about 80 s on 16 busy cores, and 131 s confined to two.

## A hang that was not found

`TestARegistrarInvitesFromTheConsole` hung once, and its output was not kept. Some 300 more runs on a crowded machine, a third of
them eight at a time, did not repeat it. Three of the tests' calls to the browser had no deadline, among them the one that reads a
page for a failure's message, so a stuck tab would hang where it should fail. They now have one; what stuck is still unknown.
