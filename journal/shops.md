# Shops' own software, and plain phones

A shop had to copy a link from a till and read a feed. A member with no browser could not pay. None of the cure may cost a node anything, so all of it is outside the nodes: no route, order or rule is new.
No option here was chosen by speed, and those that lost were not built.

## Asking for a payment

| | |
|---|---|
| An order that a node keeps, as GNU Taler has | A write for each request, by anyone with a key, and a new rule for restores |
| A route of the forwarder's | A server to secure, for what is only a string |
| **The till's own link and code, specified** | Chosen. A shop's sale gets all that a till's has: one payment between a member's devices and purses, and paying with no signal |

The price is a reference of 32 bits, which a shop must keep distinct, and no expiry. The link is now made in three languages. One file of vectors holds Go and TypeScript together, and a browser test holds Go to the pages.

## Webhooks after a restore

A cursor alone would do, but for restores: one forgets lines and gives their numbers to others.

| | |
|---|---|
| Send the whole history again, as the feed does | The shop is never told that an order it holds as paid is not |
| Keep a few old cursors, and send from the newest that stands | The shop must work out what did not come again |
| **Keep each line that was sent, and take back those that are gone** | Chosen. The forwarder walks back from its newest until one still stands. It costs one synced write for each line, in Pebble, which the program has already |

An event's id is a digest of the line, without the history's name. So a line that outlasts a restore keeps its id, and so does one that a new forwarder sends.
The convention suggests giving an event up after some days. Here none is, and later ones wait: a skipped `line.forgotten` would be a wrong answer.

In one run on four busy cores that the demo shared, 20,000 old lines went to a local endpoint in 14 s, with at most 61 MB of memory. The same lines made a camt.053 statement in half a second.

## The gateway's keys

A key with a limit of its own would bound a robbed gateway for good. That rule was [built once and taken out](refused-work.md). The [account's limit](stolen-phone.md) bounds it for a day, after which the thief's raise holds.
A gateway is one machine that is watched, and a day is enough to freeze its accounts, so the ledger has no new rule. The gateway refuses any account with no limit.

## Paying once by USSD

Each of these is a way to pay twice or by surprise that an id from the session does not stop alone.

| | Stopped by |
|---|---|
| The last screen is dropped, and the member dials again | The menu tells of her last payment, and the same one again takes 9 and not 1 |
| The region is silent, and she pays again | The next session uses up the order's id before it offers another |
| She types `12*1` for 12.10, which the operator passes on as two inputs | Only a screen that was shown can be accepted |
| A callback is repeated after "Not paid. Try later" | The outcome is kept, and replayed |
| A whole old session is played again | Its id is the same, and the ledger is asked |

A repeated callback with a wrong PIN counts once. A right PIN is written to the disk too, or a full disk would tell right from wrong and count neither.

## camt.053

The test has AqBanking read a statement. Its importer looks for parties and memos in the wrong place, so it read amounts and dates and no memo, and each entry now repeats its memo in `AddtlNtryInf`.
Debian has no copy of the schema. Once, two of the demo's statements were renamed and stripped of their balances, and `xmllint` passed them against camt.054.001.02's, which has the same account and entry types.
