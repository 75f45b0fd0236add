# A search judges payrolls

Each fix of payrolls had bred another bug, and the tests of [named runs](payroll-runs.md) were their author's. So a model acting as a tester, who had not written the rule, wrote a search against the manual. It had read the code.

| Option | Why, or why not |
|---|---|
| Real processes | They would test the command line too. But a story takes seconds, and a seed cannot put a clerk to sleep between two reads |
| **The real planner and ledgers, with each clerk a coroutine** | Chosen. A story takes about 50 ms of one core, mostly in couriers' signatures, and repeats exactly |

The oracle follows each debit into the payee's history, and checks at the end that what it followed is her balance. It never reads the ledger's runs.
Clerks answer questions at random, and an answer excuses only payments that had been made or proposed by then.

## That it can fail

It catches ten planted bugs, each within the first 40 stories. It caught an eleventh, a ledger that ignores the sums, until proposals too were held to the count.
That one now survives its 500 stories, and is left to a test in package audit.

A throwaway adapter ran it on the planner of 94b3d19f, with the run's name as the period, one name for each payroll, no level 2 and no last clerk.
Of 500 stories, 162 paid someone twice or too much, and 119 showed a row as paid that its period had not paid, or that had been given back. Those are by today's manual, which promises more than that one did.
Another 18 ended in a panic that was not traced.

## What it does not judge

- It takes the manual's periods as they are: six days for a corrected row outside its run, 90 for the same row, and 25 after a restore.
- A payment by hand comes before its payroll is planned, and never between a plan and its order.
- Only the payer's region is restored, and nobody books the corrections.

## Mistakes on the way

The oracle first counted a row that a clerk had chosen to pay twice against every later file, and took two proposals' rows for one corrected wage though the later clerk had both in her file. It failed 5 of 3,000 stories until both were mended.
