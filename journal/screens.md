# Screens that said what was not so

Models acting as testers found seven of these on real nodes. Only a late withdrawal needed a rule in the ledger. Nothing was timed.

## A cleared store lifted the PIN

Clearing a site's data closes the page's connection to IndexedDB. The page opened another, as it must after a spell in the background,
found no PIN there, and signed with the key that it still had in memory.

| Option | Outcome |
|---|---|
| Keep the PIN in memory too | It misses a tab that opened before the PIN was set. The page would also go on without its saved orders, which stop a second payment |
| Stop if reopening creates the database | Another tab can create it first |
| **Give the store a random name, and reload if the reopened one has another** | Chosen. One check covers the wallet, the till and the console |

## Repaying by hand

The ledger cannot know that a plain payment was meant to repay another, so the request stands.

| Option | Outcome |
|---|---|
| Count later payments against the request | An employer's next wage would hide a true request |
| **Name the later payments, and let the payee judge** | Chosen. The command line has no second step, so it refuses, and gives the `refund` to run |

A received payment now has *Give it back*, so that nobody need repay by hand.

A model acting as a second tester found that this missed purses, though the wallet pays from one by itself whenever the payee lives there.
A return now reads the member's other accounts first, and says if one cannot be read. Nobody is told whose a purse is, so a payment *to* the payer's
other account is only guessed: the same sum, to another island than the payer's. A part that was paid so is not seen.

## A return of a part, and one that comes back

The memo of a return named only the payment's sum. Rewording it on each screen would have left statements wrong, so the memo itself says "20.00 of 50.00".
The wallet dropped a request once it was met. It now keeps it unseen for its 90 days, and reads the history again only for a line that could undo the return.

## Two registrars on one browser

The console kept every key, and used the oldest. Using the newest would still let one person sign twice with a key that a colleague had left.
So signing in drops any other key of that office, and each screen names the keys that remain.

## Withdrawing a hand-over

The first guess was a new order behind level 4. But since level 3 a later note of a recovery voids the signature in an earlier one, and its draft may be empty.
So a withdrawal is such a note with no draft. The ledger and the deep audit already refuse the old signature.
The second tester raced it with the second signature, on nodes of 0.3.0. One of them always lost, and both deep audits passed.
But a late withdrawal is recorded as one, and makes the registry forget the hand-over, so that a repeated command begins it anew. Level 4 refuses it.
A thaw does not withdraw: a member who has found her old phone may want both the thaw and the new phone.

## Searching the treasury's payments

The search looked only at the page of 1,000 lines that the screen had read. It now reads up to 50,000 at the first keystroke, and says how far it looked.
