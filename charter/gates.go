package charter

// A gate names one change of rule or format, and is the level that brings it.
// These hold in a region once it has activated that level.
const (
	// GateFollowerCard has the ledger name the backup follower. From the switch, the charter names it too.
	GateFollowerCard = Level4

	// GateNamesWhatWasSeen lets an order name the state that its signer saw, and refuses it if that has changed.
	GateNamesWhatWasSeen = Level4

	// GateDatedRefunds refuses a refund that does not give its line's time.
	GateDatedRefunds = Level4

	// GateUnconfirmedStarts begins an era at each start whose date three clocks do not bear out.
	GateUnconfirmedStarts = Level4

	// GatePayrollsFromHome refuses a payroll's run from a purse.
	GatePayrollsFromHome = Level4

	// GateProposalsWait leaves a proposal undecided if the treasury cannot afford its approval.
	GateProposalsWait = Level4

	// GateMandates lets a member give a mandate, and its payee collect under it.
	GateMandates = Level4

	// GateClaims lets a member claim her account with a letter and one registrar, and opens no placeholder twice.
	GateClaims = Level4

	// GateSuspensions lets two officers suspend a third, and the trustees reinstate her.
	GateSuspensions = Level4

	// GateStoredMeaning stores a line's purpose, and what it is about, with the line.
	GateStoredMeaning = Level4

	// GateLostSlices settles the exports of an archived slice that is lost, from what the hot state knows of them.
	GateLostSlices = Level4

	// GateEarlierSales refuses a sale that its account paid under an id of the first two wallets, even below level 3.
	GateEarlierSales = Level4

	// GateLateWithdrawals refuses to withdraw a hand-over that has been carried out.
	GateLateWithdrawals = Level4

	// GateDatedCapCounts keeps when each count under a cap began, so that forgotten deliveries can make room in it.
	GateDatedCapCounts = Level4

	// GateLinesInOnePage keeps all of a line in one page of history, and an import's in a short form.
	GateLinesInOnePage = Level4

	// GateMarkedLines keeps the lowest level of an account's index in its lines, and not in its row.
	GateMarkedLines = Level4

	// GateArchiveByHeader knows an archived slice by the hash of its header, and not of all its bytes.
	GateArchiveByHeader = Level4

	// GateArchive lets volumes leave a node for its archive. An older node would count the copies there as that node's own.
	GateArchive = Level4

	// GateSweptBalances saves balances a few at a time while a volume fills, and at its close only those that changed since.
	GateSweptBalances = Level4

	// GateFormerPursesOpen lets the keys of a member's current purse read her retired ones, and cancel what those sent.
	GateFormerPursesOpen = Level4

	// GateKeysGivenConfined lets an order add a key that is confined from the start.
	GateKeysGivenConfined = Level4

	// GateTopUpsCount counts one treasurer's standing allowance against the treasury's limit as it is drawn.
	GateTopUpsCount = Level4

	// GateProposalsStayVoid keeps a treasurer's proposals void when she is reinstated.
	GateProposalsStayVoid = Level5

	// GateOneWayOut has top-ups, and purses that their holders send home, wait like payments until the trade is reconciled.
	GateOneWayOut = Level5

	// GateRecallsPassFences lets a recall that a restore has forgotten be given again before the region reopens.
	GateRecallsPassFences = Level5

	// GateGrantsEndWithKeys records which key gave an allowance, a raise or another key, and ends the first two with it.
	GateGrantsEndWithKeys = Level5

	// GateRevocationsStand keeps, reports and obeys a revocation though its key is unknown or the account's last, or its signer has been confined since.
	GateRevocationsStand = Level5

	// GateEmptyPursesGoHome lets a purse that holds nothing be sent home, and has a top-up that was on its way follow it.
	GateEmptyPursesGoHome = Level5

	// GateEndedMandatesMakeRoom lets a mandate that has ended make room at once, whatever it has collected.
	GateEndedMandatesMakeRoom = Level5

	// GatePursesRationed bounds how often one member can have her purse replaced.
	GatePursesRationed = Level5

	// GateInvitationsWait leaves an invitation unused if it is tried while its registrar is suspended.
	GateInvitationsWait = Level5

	// GateBudgetsOnRecord puts the setting of an account's budget on the registrars' record.
	GateBudgetsOnRecord = Level5

	// GateSlicesOpenedOnce lets all that an entry does in one archived slice share the cost of opening it, and keeps
	// the marks of a waiting slice once a cancel request has opened it.
	GateSlicesOpenedOnce = Level5
)

// These change what crosses between regions, and hold once the network has switched to that level.
const (
	// GateHealth has links and drives carry each region's alarms.
	GateHealth = Level4

	// GateSpares lets the charter name spares, and a region swap them in.
	GateSpares = Level4

	// GateExportsCarryIDs puts a hash of its order's id into each export.
	GateExportsCarryIDs = Level4

	// GateMarkedParcels has a parcel say which of its exports are cancelled, so that the others need not wait for control.
	GateMarkedParcels = Level4

	// GateRecalledPursesForward has a recalled purse send home all that it gets until its next load.
	GateRecalledPursesForward = Level4

	// GatePursesReportHome has a purse tell its home of each revocation, and of having no key. Home says which keys are confined.
	GatePursesReportHome = Level4

	// GateOldPursesRetired has home retire each purse that has no anchor, and ignores the recalls of level 1.
	GateOldPursesRetired = Level4

	// GateCreditsUnderKeptRoots tells of a stranded credit in a lost slice under the root at that slice's end.
	// A source that lacks that root asks again.
	GateCreditsUnderKeptRoots = Level4

	// GateReportsSayWhatWasHeard has a purse's report give the last word that it had heard, so that home can revoke the keys that were added unseen.
	GateReportsSayWhatWasHeard = Level5

	// GateDismissalsEndGrants ends a dismissed treasurer's allowances, and any dismissed officer's key that reads the treasury.
	GateDismissalsEndGrants = Level5

	// GateFreezesRanked has a confirmation say which freeze a purse, or its home, last knew of. Regions keep that from their activation.
	GateFreezesRanked = Level5

	// GateLeadersNamed has a link's first answer say which node leads each region, as far as is known.
	GateLeadersNamed = Level5
)
