# Bugs that the tests found

One line each: what was wrong, what found it, and the test that keeps it fixed.

| Bug | Found by | Regression test |
|---|---|---|
| After a failed manifest write Pebble ran on with its levels out of step, free to append to a manifest that it no longer matched. Manifest errors now go to the store alone, and nothing is written after one | Failing each disk call in turn, under `-race`, which turns on Pebble's invariants | `store.TestFailingDiskGivesNoWrongAnswerAndLosesNothingDurable` |
| A failed directory sync made `store.Open` panic | Failing each disk call in turn | the same |
| The nodes of a region added by amendment panicked at their first start, their ledger's charter not naming the region | Following the runbook on real processes | `cli.TestScripts/runbook` |
| A leader queued every repeat of a batch that it already held, so a slow log grew slower until nothing was answered in time | simulation, seeds 2, 46 and 23 others | `sore` seeds in `internal/sim` |
| A swamped leader went on working for senders who had given up | simulation, seeds 37, 253, 436, 3535 | `sore` seeds in `internal/sim` |
| A node that needed vouching for said only "waiting for an election", since it counted by an old membership | simulation, seed 322 | `sore` seeds in `internal/sim` |
