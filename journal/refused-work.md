# The work that CI refused

One long session's work failed CI and never landed. Commit c5d6ef8 holds all of it. It mixed fixes with features and with speed, and by then only
correctness was wanted: every feature is more code that can give a wrong answer. So it was sorted. What was taken out can be read in that commit.

## What stayed

| | The bug or broken promise |
|---|---|
| The cure for stolen keys, shares, and digests in orders that replace others | [A thief could outlast or redirect a cure](second-reading.md), and [one party could hinder a region](last-hindrances.md) |
| Detours, probes and boats | [A relay could starve or swallow cargo](windows.md) |
| Resumable [repair](repair.md), and the [volumes](volumes.md) and [id index](ids.md) on which it rests | An emptied node of an old region never came back |
| The [scheduler](scheduler.md), the [HTTP server](connections.md), [`/live`](live.md), [hedging](hedging.md) and back-off | At 4,000 phones a second, 40% went unpaid |
| The [failure detector](failure-detector.md) | A leader that was slow, or heard by nobody, kept the lead |
| The [limit on names](names.md) | Any member could list every other, by counting |
| The [mark on a relayed payment](relayed.md) | Whoever sent an order was told the payer's balance |
| In the pages: a feed's whole opening, two tabs for one sale, whose refusal it was, the warning of an unconfirmed payment, and a purse's silent island | [Each misled a buyer or a shop](review-till.md) |

## What was taken out

| | Why |
|---|---|
| Paying by code with no network: the code's format, `pay --code`, `submit CODE`, `client.Relay`, the till's scanner, the camera and its QR decoder, and `drill --relayed` | A second way to pay. Half of what its one review found was its own, and `submit CODE` could still succeed for a code that paid somebody else |
| Daily limits on keys, and the order `limit_key` | A new rule in the ledger, which the deep audit could not repeat exactly, so it could blame sound books. [A limit on the account](stolen-phone.md) has since taken its place |
| The wallet's PIN, a family on one phone, contacts, devices' names, short codes, history kept for when there is no network, and installing on the home screen | Features |
| Arabic, and the machinery for languages | A feature, which no native speaker had read |
| Signing through a library in old browsers | It kept the key as bytes that a script could read |
| The audit's bookmarks, and `--from-start` | Speed. A second copy of all that the audit knows had to follow every change of its rules, and an audit that trusted it checked less |
| `cmd/age` | A measuring tool. Its figures stay in [scale-runs.md](scale-runs.md) |

The PIN, the wallet's other features and [paying by code](no-signal.md) have since been built again, in part from that commit.

Their tests and planted bugs went with them, and the tests that they had displaced are back. The orders `add_key` with a limit and `limit_key` are now malformed.

## Features that stayed all the same

- **Incremental, encrypted [backups](backups.md).** A restore of an old region serves before its history has come, and that rests on a backup being a directory of volumes.
  The cipher could go alone, but that would change the format of every backup while restores were being mended, and would fix nothing.
- **[Lulls](lulls.md).** They were part of bringing a flood with phones under the promised 300 ms, and there was no quiet machine on which to show that it holds without them.
- **The payer's `name` on a line of history,** and `account invitations`. They only read. The pages do not show the name.
