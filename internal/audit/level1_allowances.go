package audit

import (
	"context"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// Level1Allowances say what corrections of level 1 did about refunds, sales and forged money.
// No row records that, so it takes the deep audit's replay to tell. They are empty until Read.
type Level1Allowances struct{ replay *deep }

// NewLevel1Allowances reads nothing yet.
func NewLevel1Allowances(founding *charter.Charter, books Books) Level1Allowances {
	return Level1Allowances{newDeep(founding, books)}
}

// Read goes through the whole history.
func (a Level1Allowances) Read(ctx context.Context) { a.replay.read(ctx) }

// Spared is what a payee was not charged because of a payment's refunds.
func (a Level1Allowances) Spared(of ledger.CaseKey) charter.Amount {
	return a.replay.level1.spared[paymentIn(of)]
}

// Settled lists the credits of one sale that corrections gave to the buyer's purse.
func (a Level1Allowances) Settled(buyer charter.Address, payee charter.AccountID, amount charter.Amount, name uint64) []PassedOn {
	return a.replay.level1.settled[sale{buyer, payee, amount, name}]
}

// Uncharged is the forged money that was not taken back from each purse.
func (a Level1Allowances) Uncharged() map[charter.AccountID]charter.Amount {
	return a.replay.level1.uncharged
}

// KeyHistories are home's lists of the keys of a purse in [Level1Allowances.Uncharged].
func (a Level1Allowances) KeyHistories(purse charter.AccountID) []ledger.KeyHistory {
	return a.replay.account(purse).purse.histories
}

// IsOf reports whether it was left of that payment.
func (p PassedOn) IsOf(key ledger.CaseKey) bool { return p.credit == paymentIn(key) }

func paymentIn(key ledger.CaseKey) payment {
	return payment{key.Account, key.Peer, key.Payment.Number, key.Payment.Mark}
}
