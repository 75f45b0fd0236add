# Planted bugs

> **Since this was written:** each of the README's promises is [tied to a bug that its own test must catch](blind-checks.md).

**The problem.** A test that has only ever passed may be unable to fail. So small faults are kept as patches in
`internal/lab/mutants/testdata`, each naming the tests that must catch it.

    make mutants

gives each to the compiler as an overlay. Only a test that fails is a catch, and only if the same tests pass without the bug. A patch
that does not apply or compile, a timeout, or a pattern that matches no test, is an error. The first 35 were caught at 38bc84e, in four minutes
on 16 cores of a busy machine. `make test` checks that every patch still applies and compiles, and runs the quickest hunts.

"Search" is the exhaustive one, "storm" the drill with its checker, and a package's name its own tests.

| Patch | Breaks | How | Caught by |
|---|---|---|---|
| ack-before-sync | P1 | The log acknowledges a write that it has not synced. | simulation, `consensus` |
| ack-before-write | P1 | A node's promises leave while its write is still queued. | simulation, `consensus` |
| log-trimmed-early | P1 | The log is trimmed to what the store has applied, flushed or not. | simulation |
| votes-without-scarce-history | P1 | An emptied node votes though fewer than three others have the volumes that it lacks. | simulation, `node` |
| restored-node-votes-without-history | P1 | A node restored without some volumes votes, however few others have them. | simulation, `consensus` |
| rotten-copy-counts | P1 | A volume with known rot counts as one of its three copies. | `node` |
| history-never-refills | P1 | A node never fetches the volumes that it went without. | simulation, storm |
| rot-is-never-mended | P1 | A rotten file is struck off the list, and left as it is. | simulation, storm |
| fetched-file-is-not-synced | P1 | A fetched file gets its name before it is on the disk. | `chunked` |
| ids-lost-at-restart | P2 | The newest ids, which wait in memory, are not recovered from the journal. | simulation |
| ids-missing-from-snapshot | P2 | A node installs a snapshot without its index of ids. | simulation |
| order-paid-twice | P2 | Apply does not look an order's id up. | simulation |
| refused-order-forgotten | P2 | A refusal is not kept, so a retry may be carried out. | simulation, storm |
| fork-unnoticed | P3 | A slice of a second history is taken for a duplicate. | `ledger` |
| import-credited-twice | P3 | Apply does not drop the records that it already holds. | search, simulation |
| import-in-wrong-region | P3 | A region takes in a slice that is addressed to another. | search, simulation |
| one-signature-twice | P3 | One node's signature counts as two. | simulation, `certificate` |
| retired-keys-certify | P3 | Keys that were handed over still certify new exports. | `ledger`, simulation |
| sign-before-commit | P3 | A node signs a checkpoint that it has not itself applied, and so does not know to be committed. | simulation, `node` |
| two-signatures | P3 | The third signature of a checkpoint is not checked. | simulation, `certificate` |
| late-cancel-wins | P4 | The destination refuses an export that it has credited. | search, simulation |
| outcome-swallows-refusal | P4 | An outcome's run of imports grows over an index that was refused. | simulation, search |
| refund-on-cancel | P4 | The source refunds on the payer's word, without the destination's refusal. | search, simulation |
| refund-on-timeout | P4 | The source refunds an export that has been pending for a day. | simulation |
| refusal-forgotten | P4 | The destination credits an export that it has refused to a cancel request. | search, simulation |
| deposed-leader-reads | P5 | A node that believes it leads answers reads without asking a quorum. | simulation |
| follower-reads-stale | P5 | The API reads what its node has, without catching up. | storm |
| gap-in-feed | P5 | A feed leaves out every seventh line. | storm |
| allowance-past-cap | P7 | A standing allowance grants more than its cap. | `ledger`, simulation |
| restored-region-spends | P7 | A region restored from a backup takes orders before the trustees reconcile it. | `node`, simulation |
| former-trustees-issue | P8 | Trustees who have been replaced can still issue money. | simulation |
| loss-not-booked | P8 | A reconciliation is accepted, and its loss forgotten. | simulation |
| digests-never-differ | P9 | A replica whose ledger has gone astray raises no alarm. | simulation |
| replica-reads-own-clock | P9 | Each replica dates an entry by its own clock. | simulation |
| unknown-called-busy | P9 | An order that may yet be applied is answered "nothing happened". | `api` |
| empty-disk-votes | P10 | A node that starts on an empty disk counts at once. | simulation, `consensus` |
| old-disk-acknowledges | P10 | An acknowledgement counts in full whatever the standing of its sender. | `consensus` |
| old-disk-confirms-read | P10 | A node that may have an old disk helps a leader to confirm a read. | `consensus` |
| old-disk-votes | P10 | A restarted node takes its disk to be current without proof. | simulation, `consensus` |
| old-tail-committed | P10 | A node takes a heartbeat's commit index on trust, though its log may have gone back. | `consensus` |
| vote-granted-twice | P10 | A node grants its vote again to a candidate that may have forgotten leading that term. | `consensus` |
| anyone-reads | Access | Any member's pass reads any account. | `api` |
| forged-order-paid | Access | A batch of signatures passes unchecked. | `order` |
| revoked-key-spends | Access | A key spends after it has been revoked. | `ledger`, simulation |

## Survivors

| Bug | Survived | What was done |
|---|---|---|
| two-signatures, one-signature-twice | The simulation, in which nobody lied | Each run now ends with a forger who has two keys |
| sign-before-commit | The simulation: nodes were only asked to sign what was true | It checks that each signer has applied that much, and the forger asks too |
| unknown-called-busy | The API's test, which took either answer | A new one has an order commit after its answer, which must then have been "unknown" |
| unknown-called-busy | The storm, tried once | **Still does.** Probably because a call through one node gives up after 5 s, just as the node would say "unknown" |
| vote-granted-twice, old-disk-confirms-read, old-tail-committed, old-disk-acknowledges | The simulation, 150 seeds each | **Still do.** Each needs a particular story. Consensus's scripted ones tell it, and so do its random storms: vote-granted-twice in 4 seeds of 200, once a storm rolled back a leader as it won, and each of the others in a seventh or more |

## Narrow catches

A catch by one seed is luck, since any change of the code changes every seed's story. Of 150 seeds, these failed:

| Bug | Seeds | After looking at the moment of commit |
|---|---|---|
| ack-before-write | 1 | 95 |
| deposed-leader-reads | 4 | 13 |
| old-disk-votes | 15 | |
| empty-disk-votes | 20 | |
| log-trimmed-early | 38 | |
| ids-missing-from-snapshot | 59 | |
| refund-on-timeout | 62 | |
| ack-before-sync | 82 | |

The first needed a power cut in the few milliseconds between a promise and its write. The simulation no longer waits for one: when an
entry is first applied, it looks for it on a majority of disks. Whenever two nodes believe that they lead, it now reads from both.

The storm also failed, as it should, with order-paid-twice, import-credited-twice, refund-on-cancel and refusal-forgotten. Those
runs took five to ten minutes each, so they are not in the list.

## The full run at ef968b82

It was the round's first, on a starved machine. Seventeen bugs survived a test that they named, and one hunt timed out. No control failed,
no patch had shifted onto a wrong line, and no fault was found in the product. No patch was dropped.

Nine tests had gone blind:

| Bug | Why it survived |
|---|---|
| backup-brings-trustees | [A doctored backup was refused for the wrong reason](bugs/a-doctored-backup-was-refused-for-the-wrong-reason.md) |
| share-taken-by-purses | [The test of a host's share paid too little](bugs/the-test-of-a-hosts-share-paid-too-little.md) |
| relay-rotation-strands-cargo | [The relay's test rotated a key that need not have sealed the parcel](bugs/the-relay-test-rotated-a-key-that-sealed-nothing.md) |
| budget-judged-while-stale | [A small budget hid whether a node knew that it was stale](bugs/a-small-budget-hid-whether-a-node-knew-it-was-stale.md) |
| kept-log-is-overwritten | [A kept log's test no longer saw a shared file reused](bugs/a-kept-logs-test-no-longer-reused-a-shared-file.md) |
| cost-sweep-in-one-entry | [The test of a sweep's cost passed over no run](bugs/the-test-of-a-sweeps-cost-passed-over-no-run.md) |
| recovery-forgotten-purse-not-charged | [A refund hid whether a charge found its purse](bugs/a-refund-hid-whether-a-charge-found-its-purse.md) |
| rot-is-never-mended | [The simulation believed a node that said a volume was mended](bugs/the-simulation-believed-that-a-volume-was-mended.md) |
| void-keys-sign-statements | [The adversary judged void statements only by what the ledger took](bugs/the-adversary-offered-void-statements-only-to-the-ledger.md) |

The other eight no longer did what their headings say, since the code had moved or gained a second guard:

| Bug | Why it survived | What was done |
|---|---|---|
| order-paid-twice | The index of used ids stops the second payment | The patch takes out both lookups |
| retired-keys-certify | Old keys' slices must also be vouched for by the new | It takes out both checks |
| stolen-keys-outlive-the-cure | The same | It skips the vouching too, where it has lifted the limit |
| restated-revocation-is-forgotten | A restatement also names revoked keys by their hashes | It forgets those too |
| reads-refused-in-flood | An account is no longer read through the function that it patched | Aimed at the one that does read it |
| doubted-purse-spends | Another function now says whether a purse may spend | Aimed at that. The old patch is a bug of its own, void-keys-word-is-not-doubted |
| forged-load-takes-own-money | What it took was repaid by a later correction | It now withholds that too. The old patch is spent-forgery-is-taken-and-repaid |
| long-list-of-revocations-passes-for-whole | The thief's key is refused in that story even if the list passes for whole | It names `TestAThawDoesNotReviveAKeyWhoseRevocationWasBuried`, which demands a recovery |

Three `Caught-by` lines gave way to others, and their tests stay:

- **long-list-of-revocations-passes-for-whole.** The old test passed even with a second guard taken out. What it lacks is just what the other asserts.
- **budget-judged-while-stale.** The old test would need a budget too large to spend quickly, and would still race with the node's catching up.
- **kept-log-is-overwritten.** The old story overwrites no shared file. Its neighbour does, with the same assertions.

**The timeout** was the storm with history-never-refills. It waits five minutes for each node that is not whole, up to fifteen, which is all that a hunt may take.
It now stops waiting after the first, when the run has already failed. A run that passes is as before. The bug is now caught in about ten minutes.

Only the hunts that had failed, and the new ones, were run again, not the whole list. Each was a catch.
