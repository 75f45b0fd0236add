# The journal

[docs/](../docs) says what Islandline is. The journal says why: for each decision, the problem, the options, what was
measured and which guesses were wrong. A design that lost has left the code, and its entry names the commit that held it.
An entry is left as it was written. If a later one overturns part of it, a note under its title says so.

Most figures here were taken along the way, on a busy machine, to choose between options. The published ones are in
[docs/performance.md](../docs/performance.md).

If you read three, read [Cancellation](cancellation.md), [Old and empty disks](disk-recovery.md) and
[Making the flood fast](flood-speed.md).

## Money that crosses

| | |
|---|---|
| [Certificates](certificates.md) | How 30 million exports are proved at seven bytes each, and one can still be proved alone |
| [Salted leaves](salts.md) | Hashes that could be read by guessing, and giving a pure ledger a secret |
| [When checkpoints are signed](checkpoints-on-demand.md) | On demand, so that a region with no link up signs nothing |
| [Caps](caps.md) | One cap for every pair, and caps that a restore cannot forget |
| [Files that people save](files-that-people-save.md) | Tables, keys and rolls as they really arrive, and running a file twice |
| [Suspensions](suspensions.md) | Stopping a stolen officer's key in a split, without letting two officers take a region |
| [Mandates](mandates.md) | Collecting each period once, with bounded state and clocks that jump |
| [Level 5](level-5.md) | Why the floor stayed, and what holds the gates |
| [The floor](floor.md) | Dropping old levels, while their data still opens |
| [One rule set](one-rule-set.md) | Deleting levels 1 and 2, and what had to stay |
| [Levels](levels.md) | Changing the rules while old nodes and old regions run |
| [Ids across purses](ids-across-purses.md) | Why a retry pays once though its purse was replaced |
| [Late orders](late-orders.md) | Why an old order undoes no newer one, and which need name nothing |
| [Migration](migration.md) | Carrying the first two releases' networks over, with no old reader in the node |
| [Cancellation](cancellation.md) | Getting back money that may be on a boat, and why no timeout may free it |
| [Allowances](allowances.md) | Spending on another island in a split, but never in two places |
| [Couriers](couriers.md) | Filling a slow satellite link, with carriers that remember nothing |
| [Links on demand](links-on-demand.md) | Two hundred regions on thin terminals |
| [Reopening links](reopening-links.md) | What a change of leader cost among 200 regions, and outcomes that filled a terminal |
| [Short windows, bad relays and one boat](windows.md) | Noticing a link in seconds, going round a liar, and an island with one port |
| [Rules of relays, mended](relay-rules.md) | Second copies, old boats, short calls, and keeping exports behind their cancels |
| [Cancels at scale](cancels-at-scale.md) | Loads that shattered, a lost parcel that held a whole pair, and a crowd of lone cancels |
| [Opening a slice once](opening-a-slice-once.md) | Stranded, cancelled and released backlogs that went one export to an entry |
| [Keeping exports behind a cancel that is lost](cancels-first.md) | A limit that was none: labels that name cancels, and damaged drives |
| [Cargo that left on stale state](stale-cargo.md) | Leaders that are still replaying, a barrier for each parcel, and older relays' files |
| [Settling exports whose slice is lost](lost-slices.md) | Answering from the hot state, in place of sending records again |
| [Links on virtual time](link-simulation.md) | Real couriers in seeded stories, and what those found |
| [The audit](audit.md) | Adding up forty regions that are never all reachable, when a plain sum is blind |
| [A reason for every line](deep-audit.md) | Thefts that the deep audit passed, and telling a forgery from what was forgotten |

## When a region forgets, or is robbed

| | |
|---|---|
| [Forks](forks.md) | Noticing that a region has told two histories, and the way back |
| [Restores](restores.md) | Account numbers, ids and keys that a restored region has forgotten |
| [Backups that add only what is new](backups.md) | An encrypted directory that may be interrupted, and a restore that serves before its history has come |
| [A backup that follows the log](backup-follower.md) | A sixth machine that cannot read its copy, and that nothing waits for |
| [Safe defaults for backups](backup-defaults.md) | An alarm after 26 hours, and no backup on the office's own disk |
| [`recover` works from its inputs](recover-from-its-inputs.md) | What an earlier run left is compared, and then redone or refused |
| [What "copied" means](what-copied-means.md) | The follower notes its end, and watches every file that a restore would read |
| [Waiting for the follower](waiting-for-the-follower.md) | Exports and revocations wait for it, elections heed it, and local payments do neither |
| [Credits and the follower](credits-and-the-follower.md) | Why payments from abroad wait for it too, and are not decided afresh after a restore |
| [The follower keeps its grant](the-follower-keeps-its-grant.md) | Sealed by the nodes, so that it outlasts their homes. From level 4 the next replaces it |
| [The follower in the charter](the-follower-in-the-charter.md) | Founded with its region and awaited from the start, with an alarm where it is not |
| [Recovery by one command](one-command-recovery.md) | One signing before members pay, and confirmations that travel between offices |
| [Three buildings](sites.md) | A payment costs two round trips between them, and a restart caused needless elections |
| [Accounting for the old machines](accounting-for-old-machines.md) | Why no wait reopens a restored region, and the trustees' word does |
| [Recovery by hand](recovery.md) | Corrections that nobody has to add up, salvage, cursors, and orders that arrive out of turn |
| [Recovery by cases](recovery-by-cases.md) | Why corrections are plain, and what is still owed is worked out apart |
| [What a forgotten export tells its source](forgotten-exports.md) | Ids, room under the cap and recalls after a restore, and what four bytes cost a flood |
| [A recall is a register](recall-register.md) | Why home may repeat a recall for ever, and what that costs |
| [A purse is named by its founding keys](purse-anchors.md) | Why a thief of a region's keys cannot spend a true purse |
| [Freezes across purses](freezes-across-purses.md) | How one freeze follows a visitor whose purse is replaced, and why a deed has no serial |
| [Stolen keys](stolen-keys.md) | A cure that cured nothing, since it asked the suspect keys where they themselves stopped |
| [Forty islands at a glance](health.md) | How a region with no link, or no quorum, tells headquarters of its alarms |
| [Spares](spares.md) | A region replaces a dead node with no trustee, and why it may do so only twice |
| [One root of trust](root-of-trust.md) | A charter that vouches for itself, and mending a fork of it without undoing anything |

## Five nodes, one region

| | |
|---|---|
| [Consensus](consensus.md) | What we put around raft, so that payments and imports can share a log |
| [Failover](failover.md) | Noticing a killed, paused or deaf leader, which one timeout cannot do |
| [Who may speak to whom](peers.md) | Nodes that refused the only one who could tell them, and successors that waited for each other |
| [The region's time](time.md) | Clocks that say 1970 or next year, and a region that may really have been off for a month |
| [A node that comes back](arrears.md) | We paced the leader, and the fault was a buffer; then a thin network needed the pacing after all |
| [Repeats on a full network](repeats.md) | A stall that fed itself, and why a budget of repeats was the wrong cure |

## Disks

| | |
|---|---|
| [A node that disagrees stops](agreement.md) | Finding a different ledger within a second at no cost in availability, and holding a refusal for a second node |
| [Old and empty disks](disk-recovery.md) | A node that has forgotten what it acknowledged, and cannot know it |
| [The mark on a second device](mark-device.md) | What a stick that is seldom written can prove, and what it cannot |
| [Whose disk it is](lineages.md) | Rehearsals, spares and stale marks, and a name that no operator can reuse |
| [Disks that fail, fill or rot](failing-disks.md) | Writes that succeed and are gone, five disks that fill as one, and a cure for rot that spread it |
| [Every answer is seconded](seconding.md) | Holding receipts, reads and feeds until another node has the same state, by long polls |
| [Room for a copy](room-for-a-copy.md) | When a stale hot state may be given up, and why the node starts again to do it |
| [Repairing a node](repair.md) | A copy that was thrown away at every election, and voting before history has come |
| [The raft log](raft-log.md) | Pebble, or files of its own |
| [The store](storage.md) | Keeping up with a flood on two cores, whatever the disk does |
| [How history is laid out](history-layout.md) | A key for each posting, or a tape |
| [History in sealed volumes](volumes.md) | Applying the log without reading history, so that history can be fetched later, or leave |
| [The unreleased work](unreleased-work.md) | Its fixes and its move of code were kept, and its features and speed work taken out |
| [The archive](archive.md) | Old volumes leave a node once it has read three copies back, and the deep audit carries on from a seal |
| [One count of copies](archive-count.md) | A copy counts once a node has read it back on that drive, and only while it is in reach |
| [Remembering every id](ids.md) | Looking, nearly always in vain, for one id among billions: a packed index, or ids dated by volume |
| [A cold start in old age](cold-start.md) | What a node reads after a power cut, and bounding it: summaries of old ids, and outlines of the log |
| [Old regions and long splits, on separate machines](age-on-machines.md) | Ninety days, 70 and 100 million payments, and 200 regions; three costs that grew with age |
| [Old age at full size](age-at-full-size.md) | A trace of 81 million payments on five machines; reads that stand aside, and a home screen in one read |
| [An old region's flood](old-regions.md) | Waits for the disk that held a core: home screens, and the scrub |

## One party must not stop a region

| | |
|---|---|
| [What one entry may cost](bounded-costs.md) | Small entries that did much work, counted in bytes, and entries that mean nothing |
| [A budget for what one account writes](budgets.md) | Orders that cost nothing and are kept for ever, and a limit that no honest payer should meet |
| [The last ways for one party to hinder a region](last-hindrances.md) | A forgery that took all the room, 39 purses, a node that was behind, and a seed that asked too much |
| [What a caller or a peer can make a node hold](doors.md) | Fair shares of memory and feeds, and an adversary with valid keys on the links |
| [Overload](overload.md) | We blamed the forgeries, and it was the readers |

## Speed

| | |
|---|---|
| [Making the flood fast](flood-speed.md) | Hashing two at a time, verifying ahead, and a tail that was the scheduler |
| [What a certificate costs](certificate-cost.md) | How applying an import had come to cost three times as much, and what was won back |
| [Imports by column](imports-by-column.md) | Drawn numbers that no drill had used, a short cut held to the rules by a test, and shorter history |
| [Closing a volume without a stall](closing-volumes.md) | Balances saved while it fills, and amended at its close |
| [A flood in fewer entries](fewer-entries.md) | Entries that were nearly empty, a pacer that missed a queue, a borrowed core for batches, and why a certificate was not halved |
| [Small savings](small-savings.md) | A peak that the drill bounded, memtables that took the whole block cache, and commands on large inputs |
| [Where a flood's load falls](import-load.md) | One node that did everything, requests screened in bursts, seals hashed in vain, and less garbage |
| [What bounds the peaks](batch-limit.md) | All the processor time and no one stage, and signatures in eight lanes that were taken out again |
| [Starved regions](starved-regions.md) | Time limits that stretch when most nodes are slow, and a ration of handovers |
| [The failure detector](failure-detector.md) | A quick fixed timeout against an adaptive one, and what needless elections cost |
| [Slow leaders](slow-leaders.md) | Telling a slow machine from a hard office, and handing over without flapping |
| [Pacing imports](pacing.md) | Whom a flood waits for, and a window that steers itself |
| [A flood on slow disks](slow-disks.md) | The disk had time to spare, and the store wrote in bursts |
| [Payments go first](payments-first.md) | What a payment waited for behind batches, cancels and outcomes |
| [The peak](peak.md) | Where a payment's microseconds go |
| [A beat for the log](beat.md) | Fewer, fuller rounds under load; elections with two nodes silent, or a starved leader |
| [A cheaper request](express.md) | fasthttp, or borrowing a connection from `net/http` |
| [What the pooled path lost](pooled-rate.md) | A second signature, a dearer request, and batches that share a core with reads |
| [What a phone costs at the front](phone-cost.md) | Scans from memory, passes that repeat, proxies, and why a millisecond was missed |
| [A TLS handshake of our own](own-handshake.md) | Why it is a setting and off, and why it first gained nothing on Intel |
| [What a connection costs](connections.md) | Nine thousand idle phones, and a handshake that we cannot make cheaper |
| [One scheduler](scheduler.md) | Turns at the cores by class, in place of six gates and queues |
| [Sockets on a beat](poller.md) | Waking threads was the largest cost of a phone; quiet feeds; spare threads and lulls go |
| [One event loop](event-loop.md) | One goroutine reads every phone, so that a beat's requests can share their work; what is left is the handshake |
| [Where a member's wait goes](member-wait.md) | Collections nearly stopped a node, and the pacer answered too late; imports now pause |
| [The tail of a member's wait](tail.md) | Lighter idle connections, more headroom and a quicker beat; eleven trials in one flood |
| [The worst ten seconds of a whole flood](worst-window.md) | The backup's base, and background work during collections |
| [A flood beside phones](lulls.md) | We gave the nodes headroom, and the tail was garbage collection |
| [An even pace, and a third thread](even-pace.md) | Why imports yielded on idle cores, and the block cache that was empty |
| [Where the time goes](where-the-time-goes.md) | The main job's phases, waits and limit, after each big change |
| [Low threads, and turns that waited for a lock](low-threads.md) | The kernel puts members before a flood, and why the pacer stays |
| [The background yields to members](yielding.md) | One rule for imports, copies and collections, in place of a model of their cost |
| [A beat's requests, answered together](beat-of-requests.md) | One copy of each route's checks, shared waits, and the defences that a trial had dropped |
| [The front at full size](front-at-its-limit.md) | The three peaks, a payment's roofline, Go 1.28, and what stands in the way of a millisecond |
| [What is left of a phone's cost](a-phones-floor.md) | Wake-ups and system calls counted, five variants that lost, and why 0.9 ms needs a cheaper handshake |
| [Huge pages](huge-pages.md) | A tenth more at the peak on one machine, and 20 ms stalls on another |
| [The published figures](published-figures.md) | Every run behind the manual's figures, and those of earlier commits |
| [The limits in detail](limits.md) | Rare conditions that the manual leaves out, and old figures that missed a promise |
| [A fair PostgreSQL](postgres.md) | Making the rival as fast as we could |

## The people who use it

| | |
|---|---|
| [The API and its client](api.md) | HTTP/1.1 or HTTP/2, passes, and when to try another node |
| [The meaning of a line](meaning-of-a-line.md) | Why the API says what money was for, and what a line stores of that |
| [What an answer means](answers.md) | "Refused" was not final, and exit status 0 was only the absence of bad news |
| [The pages](browser.md) | A wallet that pays once, on a cheap phone, far from home |
| [Languages](languages.md) | English as the key, sums that cannot read wrongly from right to left, and USSD screens of 80 characters |
| [What the pages may say](evidence.md) | "Paid" and "Live" need evidence, a payment can be called off, and a tap must be meant |
| [Screens that said what was not so](screens.md) | A cleared store, a repayment by hand, and a withdrawal that needed no new rule |
| [Each sum once](each-sum-once.md) | Balances that are each true, and wrong together |
| [Clients and the old machines](old-machines.md) | A wallet that paid at machines given up for lost, and now stops them |
| [Firefox](firefox.md) | A public key that the browser would not give, and driving a second browser |
| [Names, without a directory](names.md) | Showing who paid, while no member can list everyone |
| [The registrar's desk](desk.md) | Cards and a record as orders that no rule reads, and a search with no index |
| [Bringing in the existing members](roll.md) | Keys that nobody holds, and a run that funds each account once |
| [What a roll holds for a person](roll-holds.md) | Totals are known by their sums, the answer is in the file, and typed text has one plain form |
| [Moving in and closing a month, from the manual](moving-in-trial.md) | What an independent tester did, and found |
| [Operating a network from the shortened manual](manual-trial.md) | Which procedures worked as written, and which steps were missing |
| [Claiming an account](claims.md) | A letter's secret and a registrar who did not print it |
| [A payroll asks, where it used to guess](similar-rows.md) | A row that is only like a paid one stops the run until a person answers |
| [Payrolls have named runs](payroll-runs.md) | The ledger keeps what each run has sent to whom, and refuses an order that has gone stale |
| [Payrolls stop guessing](payrolls-stop-guessing.md) | A person names the column, a payee is enough to hold a row, and a purse pays no run |
| [A search judges payrolls](payroll-search.md) | Clerks race on real ledgers, and an oracle reads only the accounts' histories |
| [Two officers, long payrolls and mistaken payments](treasury.md) | A daily limit on one treasurer, proposals that no rule reads, and requests that are payments |
| [Officers' laptops](officers-laptops.md) | An opened key lives only in a page's memory |
| [Reports](reports.md) | Read from an audited copy of the books, and added up for the network |
| [A stolen phone](stolen-phone.md) | A PIN, and a daily limit on the account that the deep audit can repeat |
| [Shops' own software, and plain phones](shops.md) | Webhooks that take back what a restore forgot, and USSD that pays once with no new rule |
| [Paying with no signal, and by a typed code](no-signal.md) | How a second way to pay was kept from being a second way to be wrong |
| [An order that another sends](relayed.md) | Every way that a till could have learned the payer's balance |
| [Packages](packages.md) | Reproducible builds, Windows, signed checksums, and what installing for real found; and which Go package holds what |
| [Founding from an inventory](inventory.md) | From 58 steps a region to 20, and one signing |
| [Every region's health](health.md) | Urgency and next steps, and what one island may know of another |
| [Running it](operations.md) | The founding, the outbox, and what following the runbook found |

## How we know

| | |
|---|---|
| [The checker](checker.md) | Judging millions of answers from the clients' record alone |
| [Amendments and drives in the storm](storm.md) | Changing keys and nodes while they fail, and the sound cargo that was called forged |
| [The flood and limbo drills](flood-and-limbo.md) | Making three weeks of cargo, and races that prove something |
| [The hostile flood](hostile-flood.md) | Every known attack at once, and what each does to nodes that lack its defence |
| [Telling a USSD repeat from a new session](ussd-sessions.md) | Why a phone's file lists its sessions |
| [A purse reports home](purse-reports.md) | Why home obeys a purse's revocation even from a key that it has since revoked |
| [Grants end with their keys](grants-end-with-their-keys.md) | What ends when a key is lost, and how home knows which keys the revoker could not see |
| [The gateway's keys](gateway-keys.md) | Why a phone's key confines itself, and one master key encrypts them all |
| [Measuring with members' own clients](phones.md) | Why the drills missed what a wallet costs, and how phones and tills are played |
| [Drills on the runbook's set-up](drill-set-up.md) | Marks, a following backup, phones on a slow network, and what a payment costs |
| [A scan of two requests](two-requests.md) | Keeping the charter and the pages on the phone, without letting them go stale |
| [Feeds from memory](live.md) | One request for a screen, a sale behind a million imports, and tills whose node has died |
| [What a refund names](dated-refunds.md) | Why a refund gives its payment's time, and is the same order without it |
| [A till's closings](closings.md) | How a closing finds where the last one ended, after a restore, a rollback or wrong clocks |
| [Hedging in the wallet](hedging.md) | A hung node, a slow link, a crowd, and an island out of reach |
| [How a hedge says whom it has tried](labels.md) | A hostname against a port in real browsers, and the handshake that Chromium makes unasked |
| [Dead nodes](dead-nodes.md) | Four ways round two silent nodes, tills with standbys, and the dials that a stall leaves behind |
| [Simulating whole networks](simulation.md) | Several rare faults at once, and again from the same seed |
| [Tests in shards](test-shards.md) | Why each shard has cores of its own, and why `make test` takes nine minutes |
| [Races in the browser tests](browser-test-races.md) | Helpers that wait for the last action's screen, and what a slow page provoked |
| [Hunting tests that fail now and then](flaky-tests.md) | What failed under contention, why, and one failure that was not traced |
| [The signing adversary](adversary.md) | A liar with valid keys, the cure, and what outlived it |
| [The exhaustive search](exhaustive-search.md) | Every order of a few messages, on the real ledger |
| [Judges of every pair](judges-of-every-pair.md) | Each lasting right against each loss of a key, and each order and import against a fire |
| [The search over losses](loss-search.md) | A judge of recovery that shares no rule with it, and what it found |
| [What is fuzzed](fuzzing.md) | Each decoder that faces a member, a peer or a drive |
| [Planted bugs](planted-bugs.md) | Whether the tests can fail |
| [Checks that could not fail](blind-checks.md) | A storm with no snapshots, a split too short to judge, and lies that the checker believed |

## What the checks found

| | |
|---|---|
| [The bugs of the correctness round](bugs/README.md) | A file for each, by kind and state |
| [Bugs that the tests found](bugs.md) | One line each, with the test that keeps it fixed |
| [Forty regions on separate machines](scale-runs.md) | Every run on up to 200 machines, with its result files |
| [What broke on separate machines](scale.md) | The faults that loopback had hidden |
| [The whole network, from phones](whole-network.md) | Forty regions, an old region with two down, and 200 regions: the money held, and no target was met |
| [Exports that did not settle](unsettled.md) | One stalled drill, with no logs, and the four faults behind and beside it |
| [Fault tests that were changed](changed-tests.md) | Each one, why, and whether it is still as strict |
| [Fair shares](fair-shares.md) | Why honest reads went unanswered under attack, and one budget for a region's purses |
| [Two seeds that failed in consensus](last-seeds.md) | Messages without end, and a successor that took the wrong vote |
| [A sound store that was called corrupt](unmounted.md) | An unmounted disk, an error without a name, and format 3 |
| [The work that CI refused](refused-work.md) | What stayed of a large session, what was taken out, and why |
| [The final check](final-check.md) | The last full run of the storms, the simulation and the planted bugs |
| [The backlog](backlog.md) | Two nodes down at the full rate, traced; keeping first dials, refusing hedges, and what a DNS with health checks would gain |
| [Upgrades and failed leaders at the full rate](failing-at-full-rate.md) | New pages against old nodes; imports that did not pause for a failure; a timeout that a slow leader raised |
| [More work than processor](saturation.md) | The sums for two nodes down, a stall, a crush and a market; dials in order for longer; a catching up that a full leader held back |
| [Overdue dials](overdue-dials.md) | Newest first until a dial has waited 15 s, a roll call, and the designs that a model ruled out |
| [Needed hedges](needed-hedges.md) | A dial says which nodes it has tried; five lines in place of shedding, and the model that chose them |
| [The return of two nodes](return.md) | Why scans gave up while two nodes caught up, and what still makes members wait |
| [One handshake](one-handshake.md) | A first dial that gives way to its hedge, and phones that stand back from a crush; two nodes down, a stall and an upgrade, second by second |
| [A door paced by idle time](idle-time.md) | Quicker hedges and a pace that follows the cores, which both lost on real nodes; why a starved drill breaks the promise about reads |
| [Nodes that come and go](coming-and-going.md) | Leaving and binding first, two closed ports that are no crush, a patient wallet, and hellos in two segments |
| [Knocks](knocks.md) | How the follower and the officers pass a crowded door, and no stranger does |
| [Door and wallet](door-and-wallet.md) | A backlog paced by idle time, overdue dials, answers that name the absent nodes, and four designs that lost |
| [The door](door.md) | Why a stall feeds itself, two queues that nobody saw, and a pacer that watches members wait |
| [The promises under load](under-load.md) | Each figure that had missed a promise, measured again |
| [Testers](testers.md) | Who tried to break the real programs and each fix, what held, and the leads that are left |
| [The outside check](outside-check.md) | Each run against the frozen list of promises, with its seeds and what broke |
| [The verdicts on 0.4.0](verdicts.md) | Each promise, its scenarios and its verdict, in the last full run of the outside check |

## Reviews

An independent review of 59ff19d found 69 defects that every check had passed. The entries above that answer it each say why the checks
missed their class. Then the mended system was attacked again, by people who had written none of it.

| | |
|---|---|
| [A bridge auditor's review](review-bridge.md) | What outlived the cure for stolen keys, and a peer that could fill the disks |
| [A fraud examiner's review](review-examiner.md) | Profit from a restore, old orders that undo new ones, and wrongs that the deep audit passed |
| [A tired operator's review](review-operator.md) | Slips with real processes: a restore founded empty, and lost machines that spent again |
| [A second reading of the reviews' fixes](second-reading.md) | Drafts that came back, a correction that a thief could redirect, and three rotten stores |
| [A hostile stranger's review](review-stranger.md) | Work that took no turn at a core, and memory that no limit counted |
| [A fraud examiner at the till](review-till.md) | Two tabs for one sale, and half of a feed taken for all of it |
| [A penetration tester's review](review-pentest.md) | Connections that outlived their keys, and ways to crowd a member out |

The fixes of the correctness round were each given to a reader who had not written them.

- [Review: amendments, caps, sales and connections](reviews/amendments-caps-sales.md)
- [Review: the backup follower](reviews/backup-follower.md)
- [Review: budgets, revoked keys, relays and statements](reviews/budgets-relays-and-statements.md)
- [Review: caps after a restore, cures, and three doubts](reviews/caps-and-cures.md)
- [Short certificates, repeated removals, joiners' ids and signed caps](reviews/certificates-and-caps.md)
- [Review: the command line, its files and the audit](reviews/command-line-and-files.md)
- [Review: a treasury's consent, known keys, and the audit of stops](reviews/consent-and-known-keys.md)
- [A review of corrections, restores and cures](reviews/corrections.md)
- [Review: failing disks, repair and backups](reviews/disks-and-backups.md)
- [Review: account numbers that are drawn](reviews/drawn-numbers.md)
- [Review: orders that name no era, and clocks that are set in steps](reviews/eras-and-clocks.md)
- [A hostile review of the threat model, the first of two](reviews/hostile-first.md)
- [The second hostile review](reviews/hostile-second.md)
- [Review: kept ledgers, machines' ids, relays' files and the runbook](reviews/kept-ledgers-and-the-runbook.md)
- [Review: the daily limit, the PIN, and paying by code](reviews/limits-pins-and-codes.md)
- [Review: long purses, and sales that were paid twice](reviews/long-purses-and-sales.md)
- [Review: old disks, marks, two histories and leavers](reviews/old-disks.md)
- [Review: named revocations, through restores, rotations and cures](reviews/named-revocations.md)
- [An independent review of the wallet and the till](reviews/pages.md)
- [Review: the reworked pages, tried in two browsers](reviews/pages-in-two-browsers.md)
- [An independent review of patches, the richer mark and recovery copies](reviews/patches-marks-and-recovery-copies.md)
- [Review: the new recovery, its changed tests, and clerks' files](reviews/recovery-and-its-tests.md)
- [An independent review of rot, copies and repair](reviews/repair.md)
- [Restores, long outages and the charter: an independent review](reviews/restores-and-charters.md)
- [An independent review of the fixes to restores](reviews/restores.md)
- [Review: retired keys, caps, recalls, offices and relays](reviews/retired-keys-caps-and-recalls.md)
- [Review: routes of the charter, refunds by index, and tests that were made patient](reviews/routes-and-refunds.md)
- [Review: a sale is taken once, by the payee's ledger](reviews/sales.md)
- [Review: salvage, and commits beyond a gap](reviews/salvage-and-hidden-commits.md)
- [Review: what connections hold](reviews/siege.md)
- [Review: the speed work](reviews/speed.md)
- [Review: the store's formats of level 4, and the short cut for imports](reviews/store-formats.md)
- [A review of stops and fences](reviews/stops-and-fences.md)
- [Review: stops by forgotten loads, and vouched outages](reviews/stops-by-loads-and-vouched-outages.md)
- [Review of outages, vouched roots, the deep audit's new checks, and shares](reviews/streams.md)
- [Review: what a stranger or a member can do at a node's ports](reviews/the-doors.md)
- [Review: the new front, on real nodes](reviews/the-front.md)
- [Review: thefts from purses, and their remedies](reviews/thefts-from-purses.md)
- [Trails, gaps in logs, and marks that are left behind](reviews/trails-gaps-and-left-marks.md)
- [Review: upgrades, and nodes that disagree](reviews/upgrades.md)
- [Review: eras, passes on orders, the wallet's sales and the Go client's trust](reviews/wallet.md)
- [Review: where the reviewers' own fixes meet](reviews/where-the-remedies-meet.md)
