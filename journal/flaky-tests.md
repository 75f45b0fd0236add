# Hunting tests that fail now and then

CI failed three times running, each time on another test. Most of those failures left nothing to trace them by.
So a failed test now prints its nodes' status and logs, and the tests were repeated under contention: two or three suites at once on four cores.
For part of that time, node processes were also paused at random for 150 to 500 ms, to provoke elections.

## What failed, and why

| Failure | Cause | Cure |
|---|---|---|
| A till's reload hung | [The test's debugger was attached to the service worker](bugs/a-tests-reload-hung-as-the-edition-changed.md) | Attach to no worker |
| One simulated seed in about 6,400 | [A bug in consensus](bugs/a-run-went-on-after-a-crash-had-cut-its-mark-short.md) | Fixed in the product |
| `api` regions could not finish an election in two minutes | Four tests ran up to twelve regions under the race detector, on about 1.1 cores | At most four regions run at once. With 1.8 cores, the 33 heaviest tests then passed, the slowest in 34 s |
| On a machine with a load of 300 to 700, `node` regions never ended their elections | Four ran at once under the race detector, on under two cores | Two run at once. That only leaves more room: a starved region still does not settle |
| On that machine, two tests of budgets, six scripts, three courier tests and eight browser tests failed | Where the logs were read, regions answered busy or not at all, and one budget seems to have refilled while its test crawled. **Not each was traced** | None |
| `overview` found four of five nodes ready | One `status` met an election | The four bare calls of `status` in scripts now wait for health, as the others did |
| The upgrade drill left one read unanswered for 6 s | Fifteen nodes had 2.1 cores of a slow host, and the drill called itself starved. The region still ran only 5bbbacc2, and had held twenty elections in a minute. Payments starve reads in an overloaded region, which is an open bug | The drills have eight cores, not three, with the same load and limits. Scripts have more room too |
| In the same run the small network's drill collapsed, with 93,758 unanswered and no money lost | Twenty nodes shared three such cores. They fell behind, held elections without end, and did not recover while the load went on | The same eight cores. The collapse itself is not fixed |
| A bare request was answered busy | An election | It is asked again if the node was unfit or its term changed |
| Two stories across a restore were told that their region was not answering | Most likely, twelve stories used one browser at once, where other tests allow six | They take the same seats |
| A tab stopped answering as its member was enrolled | **Not traced.** Its process had most likely crashed or hung | [A new route of the service worker](bugs/a-polling-wallet-kept-the-old-pages.md) was taken out, as a precaution |
| In `resealed`, one node stopped just after its region was founded | **Not traced.** That run kept no logs | None. It did not come again in 192 foundings, or in later runs of the scripts |

For the last, the other nodes' status shows that the node had started and sent its share. A port that was taken would fit.
`demo.txtar` did give up the claim on its ports while its demo was stopped, and now holds it.
A child process between fork and exec also holds a port that its parent has just probed, but for 28 ms at most in 606 such cases, which is too short.

## The hold that stayed full

The courier's test of turns once awaited an empty hold, and under load it waited in vain. The guess was a lost receipt, and the wait was dropped.
With the wait put back, it failed once in 118 runs, and printed the hold. All eight parcels had gone. What remained was the destination's outcomes for the two sources, which never run in that test.
Ten seconds into a window a region gives up on the direct route, and the test usually ends just before that. So nothing had stalled.

We then cut those ten seconds to 20 ms, in a build that was not kept. The old demand failed in the same way at the first try. The new one, that no cargo for the destination remains, passed, and so did the other 120 tests.

## The wallet that kept its old pages

`TestAWalletOfTheLastReleaseGoesOnThroughAnUpgrade` once waited in vain for the new pages, at a load near 100. Its log was gone. A model acting as a tester found a deadlock in the test that fits.

To keep [the old worker](bugs/a-polling-wallet-kept-the-old-pages.md) idle, the test held every request to another origin until the takeover. But each node of the wallet's own region is another origin too.
A wallet remembers a node that has won a hedge, and then tries its own origin last. If answers have also been slow, its eight seconds end before it gets there, and a held request ignored that signal.
So no node answered, and only an answer names the new edition. With such a node and a wait of 1.2 s put in the wallet's memory, the test failed at the first try, with no request made.
The till was not held at all, though it had moved to another origin in both runs where we looked.

The test now holds nothing. It opens the page, puts it away until the takeover, and opens it again, as a member would. That passed with the same memory.

## The race detector and handshakes

With about 1.1 cores, three courier tests failed, since thirty idle nodes held elections without end. In a profile the detector took 65% of the time, and TLS handshakes about half of all that could be put down to any code.
Calls between peers timed out, and each next call dialled again. Curve arithmetic is many small functions, which is the detector's worst case.

So `make test` now builds the libraries' inner loops of cryptography without the detector. All of our own code, TLS and Pebble are watched as before.
The cost is that a race goes unseen if one of its two accesses is in those loops. These are the two tests that failed first, run together, before any change to elections:

| Build | Processor time on four shared cores | Two runs on one core |
|---|---|---|
| All watched | 43 s | Neither had ended after 130 s |
| Without the arithmetic | 31 s | Passed in 78 s and 107 s |

## Budgets

The tests of budgets run on the region's real time, so we printed every wait that they are told. The shortest is 3 minutes, the next 45, and most are hours. A refill explains no failure.

Two other things could look like one. A node that heard no quorum for two seconds [forgot that the disks were low](bugs/a-node-out-of-touch-loosened-its-budgets.md).
And the orders that spend a budget were sent once, with their answers unread, so an election left it unspent. Both are mended. The failed run's logs are gone, so which it met is not known.

## Stopping the whole process

A slow host lets real timers run ahead of a test. Stopping a test's process for up to 3 s, every 1 to 5 s, does the same and costs no processor time.
The tests of budgets passed so. Those of the follower found [an alarm that stalls could hide](bugs/stalls-hid-that-the-follower-was-awaited.md).
One more failed once its follower was made 12 s late: the helper took "not confirmed yet" for a final answer.

For the node that stopped in `resealed`, we read the ways in which a new node ends itself: a port that is taken, a failed write, and the watch on its files. We found no race at founding, and it remains untraced.

`recover_ends` failed once in a full run. It paid from a visitor's purse as soon as the fence was lifted, though a purse stays frozen until its home has restated its keys.
It and `recover_debts` now wait until the purse is open. Each then passed 40 runs on two or four cores.

## What was tried and dropped

- Lowering the priority of the repeated suites starved the tests under the race detector so badly that every region lost its leader. That says nothing about any one test.
- Making every node of `nodetest.Region.Nodes` patient was dropped. Couriers and servers take those nodes through an interface, so the product would have been tested with retries that it does not have. Only `Region.Any` is patient.

## What needed no change

Outside the courier, the `Close` or `Shutdown` of the node, the consensus runner, its transport and the HTTP server each wait for their listeners. That was read, not run.

Under `make test` the stories of losses and the adversary use fixed seeds. Only the simulation, the drills, the property tests, one consensus test and `killed.txtar` draw from the commit.
