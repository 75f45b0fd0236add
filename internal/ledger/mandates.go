package ledger

import (
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A mandate lets one local payee collect up to a cap from a member, once in each period. It is known by its payer,
// payee and name. It is live from an [order.GiveMandate] until an [order.EndMandate], or until the key that gave
// it is revoked. So a recovery ends them all, and whatever keeps a thief's key out after a restore keeps his mandates out.
// That key is the first of the order's signers that may spend and is not confined. No other may give any of these orders.
//
// In each list, the first line that fits gives the answer. Expired and Superseded come before all, as for any order.
//
// GiveMandate may name the version of order.Setting{KindGiveMandate, payer}, which all her mandates share:
//
//	the payer is the treasury, or a purse           NotForTreasury, NotForVisitors
//	she is frozen, or closed                        AccountFrozen, AccountClosed
//	the payee does not exist or is she; is closed   UnknownPayee; PayeeClosed
//	the payee is a purse                            NotForVisitors
//	it is a new one, and she has no room            TooManyMandates
//
// She keeps MaxMandates, live or ended. An ended one makes room once every period that it has collected is over.
// To give a mandate again changes its cap, interval and key, and keeps what it has collected.
//
// EndMandate names no version, works in a frozen or closed account, and passes a fence. With no such live mandate it
// is NoMandate. Either way, it changes the version, as a GiveMandate that is accepted does.
//
// Collect is the payee's order, and may be a treasurer's:
//
//	the payee is a purse, frozen, or closed         NotForVisitors, AccountFrozen, PayeeClosed
//	its period is not the one that holds now        WrongPeriod
//
// Then each row in turn:
//
//	that mandate has collected that period          AlreadyCollected, even if it has since ended (unless it has made room)
//	there is no such live mandate                   NoMandate
//	the mandate has another interval                WrongPeriod
//	the amount is over the cap                      OverMandate
//	the payer is closed, or frozen                  AccountClosed, AccountFrozen
//	she is short, or it is over her daily limit     InsufficientFunds, OverDailyLimit
//
// A row that is taken posts Collected to her and Received to the payee, under the payee's order id, and counts against her limit.
// One that is not leaves the period open, and is never tried again by the ledger. If any was taken the order is Accepted, and
// its receipt's Number counts them. Otherwise it has its first row's refusal. A refund does not open the period again.
//
// No period is ever collected twice, whatever the clock does. A mandate remembers KeptCollections of them. A period that ends no later
// than one which it has forgotten, or one of a mandate that made room before it was first given, is AlreadyCollected too.
// Only a clock that has gone back can bring that about.

const (
	// MaxMandates is several times a household's rent, dues, water, power and school.
	MaxMandates = 32
	// KeptCollections is a year of months.
	KeptCollections = 12
)

// A Mandate is one that is live, or has ended and not yet made room.
type Mandate struct {
	Payer, Payee charter.AccountID
	Name         string
	Cap          charter.Amount
	Every        order.Interval
	Given        charter.Time
	Ended        bool           // by an order, or with its key
	Total        charter.Amount // all that it has collected
	Taken        []Collection   // the latest, in the order of taking
}

// A Collection is one period's.
type Collection struct {
	Period order.Period
	Amount charter.Amount
	Time   charter.Time
	Order  order.ID // the payee's
}

// Mandates returns those that an account has given.
func (v View) Mandates(payer charter.AccountID) []Mandate { return nil }
