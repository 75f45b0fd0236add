# Paying with no network

A member at a stall may have no signal, and in a crowd each phone's handshake is much of what a payment costs a node. Both are eased if the phone hands its
signed order to the till, which has a connection already. The API always allowed that. But no page did it, and whoever sent an order was
given its receipt, with the payer's balance.

## Why the earlier checks missed it

The leak was written in the threat model as something a till could do, so no test looked for it. Every browser test paid from a phone that had a network.

## The mark

| How to keep the balance from the till | |
|---|---|
| Never give a balance with a receipt | Every payment would need a second request to show one |
| Give it only to a request with the payer's pass | A second signature to check on the path of each payment |
| A mark inside what is signed | Chosen. It costs a payment nothing, and the till cannot take it off |

The mark is kind 11 in place of kind 1, so no other order's bytes changed. The ledger takes the two for **the same order**, as it does two
signers or two generations. So the phone signs both, and may send one and show the other in either sequence. Had they been two orders under
one id, the sale would still be paid once, but whichever came second would be told `id_conflict`, and a till cannot look that up.

Blanking the field was not enough. Reading each answer that an order can get found three more ways:

- The text of `insufficient_funds` gave the balance.
- A key that has spent its budget for refusals must wait, unless its payment is covered. Waiting uses no id up, so a till could have asked
  again and again until the money came. A relayed payment now waits either way.
- A revoked key is owed the receipt of any order that it signed. A till that held one could add its signature to the code, and then sign an unmarked copy.

The test compares all that a till hears of two payers who differ only in their balances, on each route, so a new field cannot leak unnoticed. One bit is
left, and cannot be hidden: the sale was paid, or it was not.

## The deadline

A phone in flight mode does not know the region's time. We could have put the time in the till's link, but a dishonest till would then choose how long
it may hold the order. We could have had the region refuse a deadline that is far ahead, but such a till would only wait until it was near. So the phone
remembers how wrong its own date was at the last answer. A date that has since gone back makes a code that is refused as expired. One that has gone
forward makes a code that lasts too long, and the phone calls that off as soon as it hears the time.

## The camera

`BarcodeDetector` is missing from many browsers, so a library was needed in any case, and we use it everywhere so that there is one path to
test. It is `qr` 0.7.2: plain modules, with no dependency. The readers built on ZXing's WebAssembly would have needed a looser security policy. It adds 190 kB to the pages that
a device keeps, and is loaded only when a camera is turned on. The test's camera is shown a screenshot of the phone, tilted. No real camera has been tried.

## What it saves

`drill steady --for 20s` at f7f3901: 4,000 payments a second, with the five nodes and the load on 22 cores of a machine that was busy with other work. Half of the payments go to tills, and only those
can be relayed. The runs alternated, and a second relayed one was cut short by a time limit.

| | `--phones` | `--phones` again | `--relayed` | its relayed half | its direct half |
|---|---|---|---|---|---|
| p50, ms | 20 | 22 | 11 | 7 | 19 |
| p99, ms | 73 | 119 | 43 | 28 | 50 |
| Worst window's p99, ms | 106 | 139 | 50 | 36 | 55 |
| The till's p99, ms | 28 | 53 | 26 | | |
| Round trips | 4 | 4 | 2.6 | 1.2 | 4 |
| Processor for each payment, ms | 1.68 | 1.76 | 1.52 | | |

The two like runs differ by more than half in their tails, so trust the medians and the round trips. The nodes save only about a tenth of their work. One buyer in four still
connects afterwards, to ask for the receipt and watch the home screen.

## What failed

- Our first flight mode was Chromium's own emulation, and in one run a phone that should have been offline had seen a refusal. We took it that requests get
  out while a tab changes pages, and did not prove that. The tests now put the phone behind a proxy that is switched off.
- At first any order with the mark was written as kind 11, whatever its body, and only signing refused it. The test that shows a signer every field caught that.
