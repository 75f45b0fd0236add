# Review: eras, passes on orders, the wallet's sales and the Go client's trust

## Found

- The command line [guessed the era](../bugs/a-guessed-era-had-an-honest-order-refused.md), and an honest order was refused for good. Fixed.
- [Confirming the right time](../bugs/confirming-the-time-set-it-back.md) with nodes down ended an era. Fixed.
- The deep audit called an order that expired with its era an undeserved refusal. Another review found and fixed it at the same time.
- [A batch's passes](../bugs/a-batchs-passes-took-no-turn.md) were checked outside the scheduler. Fixed.
- [A sale that is paid past the warning](../bugs/home-and-purse-both-pay-in-a-split.md) is now paid once. Nobody has attacked that fix yet.
- A draft names the era if its region answers. [The rest](../bugs/an-order-with-no-era-revives-when-time-goes-back.md) is open.

## Held

These were judged by reading, with no new test.

- Two devices, a reload or a refusal leave no sale unpayable. A device whose first id was used up is told so, and its second try has the next.
- An order that names an era which has not begun, or which a restore forgot, is judged by its time alone and is not refused. One of an old generation is kept out anyway.
- The Go client shuts out only nodes that its own charter has replaced, and goes on to the others. A replacement, rotation or restore that it has not heard of locks it out of nothing.
  A node that keeps its id keeps its certificate, so a stolen one must be replaced and not only given new keys.
- A pass in an order's URL can do no more than the one that a read already puts there.

## Changed tests

- **The drill's checker was weaker.** It took a withheld balance from any call, and never compared a later balance once the first was withheld. It now demands that a pass, and nothing else,
  earns the balance. It holds a later answer's balance to the history, and payers read their refusals for want of funds. Five new lies show it.
- The API's tests that now send a pass are as strict, and the relayed ones stricter. The shell example no longer sees a balance on the receipt, and still reads it from the account.
- The test of two devices holds only the payments, since each must first use up the other's id. Both still get past their checks before either pays.
- The ledger's test names an era, which is an easier story. The old one is kept, as the open bug's.
- The wallet's stand-in matches a URL with a pass, and the scan's test expects one. Both are as strict.
