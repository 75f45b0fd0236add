# Languages

> Commit 3ab0f487 also translated the console, which [is now left in English](#without-the-console).

**The problem.** Every text was English. An amount or a PIN in Arabic digits was refused, and the styles said left and right.
An earlier try (c5d6ef8) had numbered placeholders, no plurals, no console and no gateway. Its catalogue was a JavaScript module, so a translation could run code beside the key. Only its way of finding a digit's value is kept.

## The mechanism

The English is the key, and a catalogue is a JSON file. There are about 600 texts in the wallet and till, 460 in the console, 60 in the gateway, 140 that a node tells members and 260 that it tells officers.
A script over the syntax tree marked the literals. Fragments were first rewritten as whole sentences.

| Question | Chosen | Not chosen |
|---|---|---|
| Where a cooperative's language lives | A file in each node's home. It is part of the edition, so the worker checks its digest | Only in the build: operators install packages. In the charter: trustees would sign each typo. In the page's own storage: a node that was once stolen could make *Refused* say *Paid* for ever |
| A bad file at a node | Logged and left out | Refusing to start: a file copied to five homes would stop the region at its next power cut |
| A node's sentences | The page matches the English against the catalogue's patterns. No API changes, and old nodes and the ledger's own memos are covered | By code: it drops the figures in "the balance is 100.00 and the payment is 500.00", and memos have none. `Accept-Language`: work on the hot path |
| Saved orders | Titles and terms stay English, since the wallet reads them back, and are translated when shown | |
| Separators | The locale's, unless a sample would not be read back as itself | Always the locale's: with no decimals German shows 1.250, which the wallet refuses as ambiguous |

The other options were weighed, not built.

**Cost.** An English phone fetches the same 123 files, which grew from 716 to 744 kB (`git ls-tree -r -l`, without licences). That is once for each edition. The list of languages is in the page, and a scan is still two requests.
An Arabic phone fetches one more file, of about 125 kB.

## What we found

- **An Arabic zero is a dot.** `1٠5` looks like 1.5 and is 105, so an amount that mixes scripts is refused. The pages' " · " also read as a zero in the screenshots, and is a bar beside those digits.
- **Widening the parser nearly paid a wrong sum.** The guard against an amount that a CSV's comma has split knew only Latin digits, so `١,٢٥٠` would have paid 1. It now knows all.
- **The pages dropped all direction marks,** to contain memos. A sentence needs them around its values. Whole pairs of first-strong isolates are now kept, since they can move nothing outside themselves.
- **Reading the text does not test direction.** The test measures where each character of an address, a code or a sum is drawn. It found a sale's reference jumbled after an Arabic memo. The search for English found that a node names the treasury.
- **A USSD screen holds 80 characters in Arabic, not 182.** That was already so for English with an Arabic name in it. A long screen now has pages. The menus see a turn as a repeated callback, which already paid nothing.
  That was not quite enough. Sums there stay in Latin digits, as on the keypad, and are followed by a right-to-left mark, which is older than isolates. No real handset was tried.

## What is left

- A model wrote the Arabic, and nobody who speaks it has read it.
- What a node tells officers is found by a heuristic over Go's string literals. One word alone, or a sentence that is joined at run time, is missed until a translator adds its key. Arabic has only the members' letter and a few labels.
- The words of an order that were saved before a change of language, such as why it was refused, stay as they were.
- The name under a home screen's icon, and the line that shows before any script runs, are English.

## Without the console

The console's 460 texts and the 260 that a node tells officers were half of the catalogue. Most of the second kind never had any Arabic, so an officer's screen was in two languages, and the manual and the command line are in English anyway.
Each new officer's screen would also have owed a translation. So only what members read is translated: about 200 texts were new since 3ab0f487, and a model translated those too.

A phone that has only ever been shown English gets no pages: its screens are cut to one message, and `00` is an input like any other.
