package ledger

import (
	"cmp"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// A restored region may have forgotten a load that its purse then spent. The load goes back
// to its payer as stranded, and the corrections leave the purse in debt. So the purse's
// region says what is owed, and home sends that much of the load again.
//
// The region is only taken at its word up to what came back stranded from a history that it lost. It
// could as well have kept those loads, and whatever is not owed lands in the member's own purse.

// ReloadMemo is on a load that is sent again.
const ReloadMemo = "sent again, since the purse had spent a load that a restore forgot"

// A reload is what an account may have to send again to its purse in one region.
type reload struct {
	account  charter.AccountID
	region   charter.RegionID
	stranded charter.Amount // loads that came back so, less what has been sent again
	owed     charter.Amount // by the last word heeded, less what has been sent since

	heededBelow uint64 // just after that word, in the region's control stream
	sentBelow   uint64 // just after the last load that was sent again
}

func (r *reload) code(c *coder) {
	number(c, &r.account)
	number(c, &r.region)
	number(c, &r.stranded, &r.owed)
	number(c, &r.heededBelow, &r.sentBelow)
}

func (r *reload) due() charter.Amount { return min(r.stranded, r.owed) }

func (v View) reload(account charter.AccountID, region charter.RegionID) reload {
	r := reload{account: account, region: region}
	v.get(reloadTable, key(uint64(account), uint64(region)), &r)
	return r
}

func (l *Ledger) saveReload(r *reload) {
	l.put(reloadTable, key(uint64(r.account), uint64(r.region)), r)
	if r.due() > 0 {
		l.reloading[r.account] = true
	}
}

// tellDebt does nothing unless the account is a purse.
func (l *Ledger) tellDebt(account *Account) {
	if !account.Visitor() {
		return
	}
	home := l.peer(account.Home.Region)
	received := cmp.Or(home.creditedBelow, home.received[certificate.Exports].Last().End)
	l.tell(home, certificate.PurseDebt{Home: account.Home.Account, Owed: l.debts[account.ID], Received: received})
}

// hearDebt passes over a word that crossed with a load sent again. That load's credit brings another.
func (l *Ledger) hearDebt(from *peer, at uint64, debt certificate.PurseDebt) {
	r := l.view.reload(debt.Home, from.Region)
	hasPurse := l.view.Get(purseTable, key(uint64(debt.Home), uint64(from.Region))) != nil
	if !hasPurse || at < r.heededBelow || debt.Received < r.sentBelow {
		return
	}
	r.owed = debt.Owed
	r.heededBelow = at + 1
	l.saveReload(&r)
	l.sendAgain(&r)
}

// noteStrandedLoad counts only a load that the peer may have forgotten, or one sent again in its place.
func (l *Ledger) noteStrandedLoad(to *peer, load *Export) {
	mayBeSpent := load.Index < to.vouching.forgotBelow || load.Record.Memo == ReloadMemo
	if !mayBeSpent || load.Record.Payer == charter.Treasury {
		return
	}
	r := l.view.reload(load.Record.Payer, load.Destination)
	r.stranded = min(r.stranded+load.Record.Amount, charter.MaxAmount)
	l.saveReload(&r)
}

// sendAllAgain tries each of an account's purses.
func (l *Ledger) sendAllAgain(account charter.AccountID) {
	delete(l.reloading, account)
	for _, region := range l.view.Purses(account) {
		r := l.view.reload(account, region)
		l.sendAgain(&r)
		if r.due() > 0 {
			l.reloading[account] = true
		}
	}
}

// sendAgain sends what it can of what is due. The rest waits for the account's next income.
func (l *Ledger) sendAgain(r *reload) {
	account := l.accounts.get(r.account)
	amount := min(r.due(), l.balances[r.account.Slot()])
	to, refusal := l.mayCommit(account, r.region)
	if amount == 0 || refusal != Accepted || l.summary.Fence.Up {
		return
	}
	load := loadOf(account, to, amount)
	load.Ref = r.heededBelow - 1
	load.Memo = ReloadMemo
	r.sentBelow = l.lock(to, Export{Record: load}) + 1
	r.stranded -= amount
	r.owed -= amount
	l.saveReload(r)
}
