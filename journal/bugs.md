# Bugs that the tests found

> **Since this was written:** handovers of keys [are gone](stolen-keys.md), with the tests of them that some lines name.
> Those that [the reviews](README.md#reviews) found are in entries of their own.

One line each: what was wrong, what found it, and the test that keeps it fixed.

| Bug | Found by | Regression test |
|---|---|---|
| After a failed manifest write Pebble ran on with its levels out of step, free to append to a manifest that it no longer matched. Manifest errors now go to the store alone, and nothing is written after one | Failing each disk call in turn, under `-race`, which turns on Pebble's invariants | `store.TestFailingDiskGivesNoWrongAnswerAndLosesNothingDurable` |
| A failed directory sync made `store.Open` panic | Failing each disk call in turn | the same |
| The nodes of a region added by amendment panicked at their first start, their ledger's charter not naming the region | Following the runbook on real processes | `cli.TestScripts/runbook` |
| A leader queued every repeat of a batch that it already held, so a slow log grew slower until nothing was answered in time | simulation, seeds 2, 46 and 23 others | `sore` seeds in `internal/lab/sim` |
| A swamped leader went on working for senders who had given up | simulation, seeds 37, 253, 436, 3535 | `sore` seeds in `internal/lab/sim` |
| A node that needed vouching for said only "waiting for an election", since it counted by an old membership | simulation, seed 322 | `sore` seeds in `internal/lab/sim` |
| A leader and a follower that had lost acknowledged entries passed one append and its refusal back and forth without end | Consensus's random faults, seeds 31 and 161 | `consensus.TestAgreementSurvivesRandomFaults` |
| The same, when the old disk had a stale tail longer than what it had lost: the leader never noticed, and the node never rejoined | The same test, hanging under a planted bug | `consensus.TestAnOldDiskWithAStaleTailDropsIt` |
| A region of one node, just restarted, confirmed a read before it had replayed its log | The first run of the test | `consensus.TestARegionOfOneResumesFromItsLog` |
| A region stalled for good when its quorum needed a restarted node whose welcome lay behind more entries than flow control would send | Consensus's random faults, 3 of the first 3,000 seeds | `consensus.TestALeaderStalledByANewBootMakesWay` |
| A dead leader's last message, overtaking the news of its broken connection, renewed its lease | The failover stories | `consensus.TestProposalsResumeSoonAfterTheLeaderFails` |
| A round carried one entry however much was waiting, so a slow region with tiny entries took two minutes to clear its backlog | The simulation, seed 299 | that seed, in `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds` |
| A restarted node that had missed a replacement said that it needed more nodes, when vouching for it was what the region needed | The simulation, seed 5103672091624529010 | `consensus.TestANodeThatMissedAReplacementStillOffersToBeVouchedFor` |
| A suspect that knew of a later commit than its new leader ignored each append and refused the ones behind it, and the refusals multiplied | Consensus's random faults, seed 1620 | `consensus.TestAnAppendThatStartsBeforeTheCommitIndexIsNotWasted` |
| A node with a whole log but seconds of it left to apply could win an election, and the region then waited for it | Reasoning about a second kill during a flood; the test failed before the fix | `consensus.TestANodeThatIsFarBehindDoesNotKeepTheLead` |
| With all links paused but one, a peer that had changed every key could not hand over the amendments that name them | A test that rotates a whole region during a split | `courier.TestARegionThatChangedEveryKeyDuringASplitIsRecognised` |
| Exports made while a checkpoint was being signed went in a second parcel of their own | Counting parcels under steady trade, on a busy machine | `courier.TestASteadyTradeSharesItsCheckpoints` |
| After a blackout, nodes went back to the joint membership that they had left, since only the commit index said otherwise and it was not synced; with the replaced node switched off, three clean voters could not elect a leader | The simulation, seed 682774914000024 | `consensus.TestAFinishedReplacementIsNotUndoneByABlackout` |
| Whoever knew a member's key could keep all of that member's room in a node's queue full, with forgeries, copies of an old order, or a revoked key | Review, then a test through the API | `api.TestOthersCannotUseUpAMembersShareOfTheQueue` |
| Anyone with an invitation, or an officer, got a new share of the queue and a new budget of refusals by putting a fresh key's signature first | The same | `api.TestOnePayerTakesOnlyAShareOfTheQueue` |
| Refusals were counted by account, so a thief could make every order of the owner's "busy", the revocation included | The same | `api.TestRefusalsToAStolenKeyDoNotStopItsOwner` |
| A statement listed every gap in what had been received, and past 4 MiB its own region could not open it | Review | `ledger.TestAStatementStaysSmallHoweverManyGapsThereAre` |
| An empty purse whose top-up was declined never asked again, since only a spend asked | Review | `ledger.TestAnEmptyPurseThatWasDeclinedAsksAgainWhenItCannotPay` |
| An officer moved to another office was told "not entitled" on retrying a payment that had been made | Review | `ledger.TestAnOfficerWhoHasChangedOfficeStillGetsAnOldAnswer` |
| The deep audit took a member's key from the account's row, whenever it had been added or revoked | Review | `audit.TestTheDeepAuditAsksWhoHeldAKeyWhenItSigned` |
| When time ran out, a batch's answers that had already come were called unknown, at random | Review | `broadcast.TestAnAnswerThatHasComeIsGivenThoughTimeIsUp` |
| After a whole region was restored, a node that joined it empty replayed the new log on empty books, and answered from them, unfenced. The new log now begins far past the old, so a snapshot must be sent | Following the runbook's cure for `replicas_differ` on real processes | `node.TestANodeThatJoinsARestoredRegionGetsItsBooks` |
| A backup older than two node replacements founded a region of nodes that no longer existed | Reading the runbook as an operator | `cli.TestScripts/oldbackup` |
| A node that missed the amendment changing its own TLS key was shut out for good, still showing the old key | A test that rotates a whole region, on a busy machine | `node.TestANodeThatMissedTheChangeOfItsOwnTLSKeyRejoins` |
| Thousands of calls waiting out an outage in one Go client each woke every 40 ms, and could keep a small machine too busy to see it end | `storm`, seed 846389555176 | `client.TestACallThatHasWaitedLongWakesLessOften` |
| Restored from a shell, all five nodes still found the lost log's marks in the service's run directory, took their disks for old, and waited for ever | Reading the runbook beside the systemd unit | `node.TestARegionRestoredFromABackupIsFenced` |
| A handover still unsigned when three more nodes had been replaced could never be signed, and held back every later handover and statement for good. Only the newest is now wanted | Simulation, seed 3572949164000366 | `ledger.TestOnlyTheNewestHandoverWaitsForSignatures` |
| After a blackout in mid-replacement, the newcomer did not offer to be vouched for until the others had been, and the region waited again. Its status now offers it at once | Simulation, seed 2694631246001609 | `consensus.TestANewcomerWithNoLeaderOffersToBeVouchedFor` |
| Each read's heartbeat made the leader send a returning node the same megabyte again, until the others stopped hearing it and elected another | Restarting a node under load, on separate machines | `consensus.TestReadsDoNotMultiplyWhatAReturningNodeIsSent` |
| A node killed between making its log's directory and syncing that name never synced it, so a later power cut took the whole log. It came back as an empty disk, and gave no wrong answer | Simulation, seed 7310482020000202 | `raftlog.TestADirectoryThatAKilledBootMadeSurvivesALaterPowerCut` |
| Where the kernel numbers outgoing connections from 16384, they took the ports of a local network's stopped nodes. Its ports now lie below that | `storm`, on other machines | Every storm on such a machine |
| An emptied node's status said that it had caught up one write before its disk did. Crashing then left it lost again, and an operator who had gone on could lose a third disk | Simulation, seeds 7310482059000305, 7310482050000894 and others | `consensus.TestAnEmptiedNodeIsCalledCleanOnlyOnceItsDiskSaysSo` |
| A node that had missed a replacement, and heard only from the newcomer, did not offer to be vouched for, though nothing else would restart the region | Simulation, seed 7310482029002519 | `consensus.TestANodeThatIsBehindItsLearnerOffersToBeVouchedFor` |
| A node saved an amendment to its home up to a second after applying it, so homes that were lost in that second named different founders at a restore | `make test` on a quiet machine | `oldbackup.txtar` in `internal/cli` |
| When keys changed twice in quick succession, the first handover was never signed, so the oldest keys were held only to the later pins | `make test`, one run in two | `TestARegionThatChangedEveryKeyDuringASplitIsRecognised` |
| A rolled-back region took its peer's statement as acknowledging the new export at an old index, which then stayed pending with no alarm. One that had forgotten only what it received was never found out | `fork.txtar`, now and then | `ledger.TestARollbackHaltsBothEndsWhateverWasForgotten`, `courier.TestAnIndexSpentAgainHaltsBothEndsOfALink` |
| With two disks lost as a replacement ended, the node with the longest log did not know that it had, and waited for the old voters. Nodes with no leader now learn of commits from each other | Simulation, seed 9530614028000438 and five others | `consensus.TestNodesThatMissedTheEndOfAReplacementLearnOfItWithoutALeader` |
| A leader that heard a majority but no quorum stayed in office for good, calling itself ready and keeping others from electing one that could commit | Consensus's random replacements, 7 of the first 15,000 seeds | `consensus.TestALeaderWhoseMajorityIsNoQuorumMakesWay` |
| Replacing a node that was running and leading never finished: its successor's charter did not name it, so the successor refused its connections | Reading the transport's rules; the test failed before the fix | `node.TestARunningLeaderIsReplaced` |
| `status --wait` called a region healthy while the newcomer was still a learner, and the old node's vote was still needed | Reading the runbook against the code | `cli.TestARegionIsNotHealthyUntilEveryNodeHasFinishedAReplacement` |
| A late drive's statement, made before its region changed keys, was reported to the harbour as a forgery | `storm`, seed 514327477626 | `courier.TestAStatementFromBeforeAHandoverIsOldAndNotForged` |
| A node that had yet to apply an amendment skipped as forged the parcels under its keys, though the same drive had just brought it through another node. They had to wait for the next boat | Reading the code for the cause of the above | `courier.TestANodeThatIsBehindCatchesUpBeforeItCallsAParcelForged` |
| A drive that was being loaded as the keys changed got parcels under the new keys, and not their amendment | The same | `courier.TestALoadNeedsNoAmendmentThatItDoesNotCarry` |
| `via` was matched to nodes at start, so a route to a successor was ignored by every node until it restarted | Reading the code, on adding replacements to `storm` | `node.TestASuccessorIsDialledByTheRouteThatWasSetBeforeItsAmendment` |
| A link waited a minute after each call began before choosing relays, so one that was cut more often never relayed | Reading, for what else a cut forgets | `courier.TestALinkThatKeepsBreakingStillCarriesCargoToARelay` |
| With its second device unmounted, a node kept its mark on the data's own disk, where it would vouch for an old copy | Following the runbook under systemd | `blackout.txtar` |
| A node with a stuck disk gave pre-votes, which need no disk, and never the votes. Each election that failed so doubled the wait for the next, to 13 s | Consensus's storms that mend only three nodes, 2 of the first 1,500 seeds | `consensus.TestANodeWithAStuckDiskStaysOutOfElections`, `TestANodeThatRefusesItsVoteDoesNotPutOffItsOwnTurn` |
| A half cut off leader stayed in office for good, unable to commit, if its third node answered heartbeats but had a hung disk, or if its fourth spoke to it but could not hear it | The same, 14 of 12,000 seeds | `consensus.TestAFollowerWithAHungDiskDoesNotKeepItsLeaderInOffice`, `TestALeaderCountsOnlyThoseWhoAnswerIt` |
| A request to send a purse home locked its money into a halted stream | The simulation, seed 2484373689000017 | `ledger.TestARecalledPurseStaysSpendableWhileItsWayHomeIsHalted` |
| When a slow node had been overtaken, the Go client called "fenced" or "not entitled" unknown, without waiting for the slower attempt to say the same | `disaster.txtar`, 2 runs in 10 on an overloaded machine | `client.TestNotNowStandsOnceASlowerAttemptIsToldTheSame` |
| A leader that became clean during a write never counted that write. With only two followers and nothing else to write, it stalled for good | The same, seeds 1018332 and 1021712 | `consensus.TestALeaderThatBecomesCleanDuringAWriteCountsThatWrite` |
| A node proposed every copy of a notice until the first was applied, in the payments' lane, so repeated amendments could swamp a slow log | Simulation, seeds 2054 and 2694631246001167 | `replica.TestANoticeIsProposedOnlyWhileItIsNeitherHeldNorOnItsWay` |
| A node went on agreeing in the name of a dismissed one that had only been cut off, and was now heard again | Reading, at the final check | `consensus.TestADismissedNodeThatWasOnlyCutOffSpeaksForItselfAgain` |
| For up to 200 ms after a pause was acknowledged, a link still carried new exports | `harbour.txtar`, once, on a busy machine | `courier.TestNothingPaidAfterAPauseLeavesOnALinkThatIsStillClosing` |
| With no node ready, `status` gave an emptied node's totals as the region's: no money, and one account | `dismissal.txtar`, as it was written | That script |
| Rationed arrears were released only by a commit that was overdue. Imports stopped until the next payment if the bulk window waited for a follower in arrears, and a whole region stopped if its leader had to hand over to one | A second reader | `consensus.TestBulkThatWaitsForAFollowerDoesNotKeepItsArrearsFromIt`, `TestALeaderThatMustHandOverToAFollowerSendsItsArrears` |
| A borrowed connection gave net/http the new line with which some clients end a body, and their next payment was answered 400. It also took a malformed `Host` | Sending the same bytes to a borrowed connection and an ordinary one | `api.TestARequestIsAnsweredAlikeWhateverItsConnectionBroughtBefore` |
| A follower without which there was no quorum still got its arrears one piece to a round trip. In the fake region, with 30 MB missed and 10 ms disks, payments waited 3.9 s and an election, against 0.25 s unrationed. A new leader that needed one lost up to 0.5 s more | A second reader | `consensus.TestAFollowerThatTheQuorumNeedsGetsItsArrearsInWholeBatches`, `TestANewLeaderDoesNotRationTheFollowerThatItNeeds` |
| A node that was behind took a batch of exports into the bulk lane, where it would wait until it was unknown, instead of saying busy | The same | `ingress.TestOnlyABatchThatIsSlowToApplyTakesTheBulkLane` |
| A store whose opening failed at the last step, on a full or failing disk or over a damaged table, could panic in place of reporting why or being set aside. Pebble had begun a compaction, and freed its caches under it | One crash of the soak; it depends on timing | `store.TestAnOpeningThatFailsLeavesNoCompactionRunning` |
| A drill's proxy stopped for good when its process ran short of descriptors: a cut that no healing undid | `drill network`, [once](unsettled.md) | `localnet.TestAProxyOutlastsAShortageOfDescriptors` |
| Each checkpoint hung up on its two slowest signers, and so needed two new connections | The same | `node.TestSigningDoesNotCostHandshakes` |
| A leader that could open no new connection stayed in office, and nothing left its region | The same | `node.TestALeaderThatGetsNoCheckpointSignedForAMinuteHandsOver` |
| A relay kept its first choice of way for ever, even if that led back to the source and another was open | Reading, for the cause of the above | `courier.TestARelayGivesUpAWayThatHasClosedForOneThatIsOpen` |
| Unloading, loading or a backup gave up if the region's time jumped just after the client had learnt it. Other calls signed a new pass | `drill limbo --scale 0.3`, four runs in eight | `client.TestAStreamSignsAnotherPassIfTheRegionsTimeHasJustJumped` |
