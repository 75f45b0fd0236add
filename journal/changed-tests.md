# Fault tests that were changed after failing

When a fault test fails, the system is fixed and the test is left alone. If the test itself was wrong, its replacement
must be as strict, and someone who did not write it checks that. These are the checks.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| Simulation: notices take the urgent lane (8bc6b7b, seed 299) | Yes. `Node.Notice` uses that lane | Yes. The same seed also showed a real fault in the leader, which was fixed |
| Simulation: a power cut keeps what was synced under an unsynced name (75ade6e, seed 2413) | Yes. The log syncs a segment before it renames it, and the old disk gave the new name an empty file | **No; mended.** See below |
| Simulation: a boat waits to be unloaded (75ade6e, seed 2054) | Yes, but not for the reason given | **No; mended.** See below |
| Storm: the allowance is granted once its purse has arrived (a92f65c) | Yes. Control may overtake exports, and then an empty purse rightly gets one top-up | Yes: the same four balances and the same cap. The order of events that it gave up is now `ledger.TestAnAllowanceThatOvertakesALoadTopsUpOnceWithinItsCap` |
| `crossing.txtar` waits for the purse likewise | Yes, for the same reason: it would hold 90 and not 80. The failing version was never committed | Yes |
| Checker, P6: a payment counts if its receipt is dated in the split (e29314d) | Yes. P6 says that payments are accepted, not how soon, and its author found some 1,900 decided in the split. That record was not kept, so this rests on the rule | **Nearly; mended.** See below |
| Load: at most 20,000 calls wait, and reads give up after 5 s (a9d5145) | No verdict changed: the drill was starving itself | Yes. A payment that is not sent is recorded as asked and never answered, which can only count against P6 and the latencies. The API itself gives a read 5 s, and a read through one named node used to get 2 |

**The power cut.** The correction made a directory's unsynced names reach the disk all together or not at all. Before, each
had its own chance, which also gives a renamed file both its names. They have it again, now with their synced contents.

**The boats.** Forty voyages in 40 s became 20 voyages of up to 31 s each, fifteen times as long. Of 348 seeds, 346 settle in
under 10 s, so seed 2054 was worth a look. Its log was full of one amendment after another, each many times over: the storm had
rotated keys 29 times, and the harness ran a loop for each rotation, all pressing the same next amendment four times a second on a
log that could take 16 entries a second. So the harness was wrong, and the boats were not why. The workload is unchanged. The calm
now waits for those amendments within the 120 s that recovery already had, and then the money has its 40 s again, and 20 voyages.

**P6.** The receipt's date comes from the system under test, whose clocks the storm sets wrong. A fast clock could date into the
split a decision made before it. A receipt dated after its own arrival no longer counts. The change was stricter in two ways: a retry
no longer counts merely for being sent in the split, and an outage excuses less.

Three tests in `internal/api` expected "not entitled" from a client that may make a second attempt, after which "unknown" is the
right answer. One failed on a busy machine. They now make one attempt, and expect the same refusal.
