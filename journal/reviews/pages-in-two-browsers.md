# Review: the reworked pages, tried in two browsers

The reviewer had written none of the pages. They were used as a member, a trader and an officer, in Chromium and Firefox ESR, against real nodes, and the screens were looked at.

## What was found

All are fixed, and each test failed first.

| Got | Now | Test in `web` |
|---|---|---|
| [A restore was never learnt of](../bugs/a-device-never-learnt-of-a-restore-if-an-old-machine-answered.md), if an old machine gave the amendments | Asked for again | `TestARestoreIsAskedAfterUntilItsAmendmentHasCome` |
| [A removal or a freeze was not kept](../bugs/a-wallet-forgot-a-removal-that-it-had-shown.md), if its line was the last thing heard | Kept | `TestARemovalAndAFreezeAreRememberedFromTheirLinesAlone` |
| "It gives away nothing else", of an address that gives neighbours her name | Says so | `TestTheReceiveScreenSaysWhoIsToldTheName` |
| "Asking where it has got to…" for ever, with the island out of reach. "Came back to your account", of a purse's money | Names the silent island, and the purse | `TestAnExportsScreenSaysWhenItsIslandIsSilentAndWhereMoneyCameBackTo` |
| "Has yet to hear that it reached Holm", of a load that Holm's cap holds | Names the cap | `TestALoadThatACapHoldsIsNotSaidToBeUnheardOf` |
| A recall left the screen when a load followed it, and yet emptied the purse | Shown until it is answered | `TestARecallIsShownThoughALoadFollowsIt` |
| "Adding up the day…" for ever, on a till that is removed or has no network | Says why | `TestATillThatCannotReadItsDaySaysWhy` |
| A new device waited for ever for a treasury to add it | Refuses the address | `TestANewDeviceDoesNotWaitForATreasury` |
| The memos `true` and `#N/A` were written as a spreadsheet's values. A long name squeezed the till's badge | Text, and a whole badge | `TestMemosThatASpreadsheetKnowsAsValuesStayText` |
| "Is not a key file", of one in UTF-16 that the command line reads | Opens it | `TestAnOfficerSignsInWithAKeyFileInUTF16` |

Three faults were in the tests.

- One local region in 512 drew port 10080, which both browsers refuse. Every test that shared it then failed. No block begins there now, and founding refuses such ports.
- Firefox's window was never narrower than 500 pixels. Without its toolbars it is 360.
- The locked key that the console opened was made by the test's own code. It is now the command line's.

## What held

- **Each sum once.** Five members at a time loaded, spent, sent home, recalled and changed islands at random during a split, with a boat in one direction after each round.
  Before and after every boat, the sums on each first screen added up to what its member had. Three runs of ten to fourteen rounds, two of them with anchors.
- **Purses with anchors,** by hand: a second phone added in a split, a recovery, a recall and then a load, and a freeze.
- **Text stays text.** Markup, quotes, formulas, Arabic and 41 letters without a space, as names and memos, in the wallet, the till and its download.
- **The download** added up to the screen with sales from two islands, spending, and a supplier's refund in the day.
- **Storage of e1dfa224** is a fixture that the real pages of that commit recorded. Its key signs, and its undecided order is called off with the very bytes that were kept.

## What was left as it is

- **The wallet does not ask `/v1/copied`.** It keeps every removal for good, which covers a restore from an older backup too. The console gives no freeze or recovery, and so has none to keep.
- **Old machines of level 1 name no generation.** A device knows them by their charter, and stops them, but takes their answers. A check of each answer would gain little, since they also serve their own older pages, which replace these.
- **A removed phone** keeps home's last word, dated. Once its purse turns it away too, a load that home had as pending shows as on its way again.
- **A purse that pays its own home account** counts in that account's takings. A till cannot know a purse's address.

No spreadsheet program was run, and no Safari.
