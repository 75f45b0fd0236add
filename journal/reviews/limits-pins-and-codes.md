# Review: the daily limit, the PIN, and paying by code

They were tried as a member, a trader and the thief of an unlocked phone: in Chromium at 360 by 740, and at the command line against the demo.

## What was found

- [A scanned code and a typed one paid one sale twice.](../bugs/a-scanned-and-a-typed-code-paid-one-sale-twice.md) Fixed.
- [A second tab replaced the PIN without knowing it.](../bugs/a-second-tab-replaced-the-pin.md) Fixed.
- [The till's camera ignored a code that was shown again.](../bugs/the-tills-camera-ignored-a-code-shown-again.md) Fixed.
- The wallet called the limit the most that a thief can spend, and said that every purse has it. With a limit of 50 and one purse of 500, he spent 100. A purse from before the switch has no limit.
  The wallet and the threat model now say that purses come besides. [The rule](../stolen-phone.md#purses) is unchanged.
- At level 1 a new member chose a limit, and nothing told her that it was not in force. Safety now does.

## What held

- **The limit, at the command line.** A payment, an export and a load beyond it were refused, at home and from a purse. A purse could not lift its own, and sending it home gave no more room. The deep audit passed.
- **Level 1.** With one node of today's beside four of the first release, the wallet enrolled and paid a till. `set_limit` was turned away, and the chosen limit was set after the activation.
- **Screens.** Both cameras, changing and forgetting a PIN, naming a device, a slow scan that is answered in the end, and a sale that two buyers paid.
- **A relayed order,** by its tests and by reading. The payee, the sum and the id are signed, and the till compares the body's bytes.
- **Clocks,** by reading. No payment counts for more than 25 hours of dates. One that was dated ahead counts when its date comes round, if the member has paid nothing since, so the worst is one day with less room.
- **The tests that were changed** for these features are as strict as before. The tapping tests drop or type the PIN, so the box alone is still what they try.

## Left as it is

- At level 1, *Set a limit* ends in the node's own words, which begin "Malformed".
- A thief needs no PIN to edit contacts. The screen before a payment still shows the ledger's name for a local payee.
- No real camera was tried, and no jump of a real node's clock.
