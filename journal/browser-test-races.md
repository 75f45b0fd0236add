# Races in the browser tests

## The problem

The tests of `internal/web` failed now and then. Twice a helper had acted on the screen from before the last press, and each was mended at its own call.
`TestAFormThatWasOpen…` failed once, and was never reproduced.

## What the helpers now do

`testdata/tester.js` watches the page from outside. So it works in Firefox and on the last release's pages, and the product has no hook for tests.

| Race | Rule |
|---|---|
| The old screen stays for a moment after a link is pressed, a form is submitted or a reload begins | `press`, `fill`, `see` and `scan` wait until none of those is pending |
| Two controls begin with the same words, and either may be drawn first | Exactly one must match. A whole name beats a beginning. `pressFirst` is for a list that has been seen whole |
| The page redraws a control, moves the focus or clears the box between the aim and the keystroke | The stray click is dropped, and Enter is struck again. It is never struck again after a hit |
| A test leaves a page before it has saved what it showed | `open` and `reload` first read its database, which waits for earlier writes |

Two other designs were not built. A flag that the router sets would not exist in the last release's pages. Whole labels everywhere would not tell two rows called "Paid" apart.

## Provoking them

Every test was run once with a slow page in Chromium: orders were held for 350 ms before they left, reads for 40 to 90 ms, the body of a refusal for 300 ms, and `hashchange` for 200 ms.
With the new helpers, and the races found by reading already mended, one test failed and one press was logged with two matches.
That log missed some: a plain run then found two more tests that meant the top row of a list. In one the other row was an earlier test's, so name what is pressed in a shared list with `pressFirst`.

| Test | Race | Found by |
|---|---|---|
| `TestAPayrollThatIsCutShort…` | It counted hedges among its twenty orders, and one that was hung up never arrived. It now counts distinct orders | The slow page |
| `TestAMistakenPaymentIsAskedBackAndReturned` | It could press an older "Paid" row | The slow page |
| `TestTheConsoleShowsEveryRegionsLastKnownHealth`, `TestTheDailyJobs…` | The screen asks once a minute, so a wait had two samples, and a node could lag at both. It is now opened again | Crowded cores |
| `TestAThiefWithThePIN…`, `TestATreasuryAsks…` | They left an order's screen while it was sending, which stops the order | Reading |
| Five tests that pretend one answer | A hedge could overtake the reading of its body | Reading |
| Two tests in which only one copy of an order is real | A starved node could turn it away | Reading |
| `TestAWalletThatIsOverBudget…` | It polled for words that last two seconds | Reading |
| `TestMembersAreBroughtIn…` | It read the treasury the moment after the cut, while an earlier test's import could land | Reading |

No assertion was removed or loosened. No second reader has checked that yet.

## Races in the pages

- *Is this your account?* was drawn afresh each second. A form that had refused a PIN differed from a fresh one, so it was replaced, with its complaint and all that had been typed.
- When a purse's island answered late, the form that replaced home's lost the PIN and the focus. The tick is still cleared, on purpose.

## Wrong guesses

- That another test's window takes the focus, and so clears a ticked box. The run logged no such event, and no keystroke missed. So the failure of `TestAFormThatWasOpen…` is still unexplained.
- That a date rolls over. Each browser starts in a zone where it is noon, and the one test that sets its own stays four hours from midnight.

## What is left

A test still fails if its region is silent for longer than a page's read lasts, about four seconds, at a press that needs one.
The console's "about … left" is shown for only ten seconds after an import.
