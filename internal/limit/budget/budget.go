// Package budget rate-limits what one account writes to its region's disks and
// sends abroad. Orders cost no money, and are kept for ever.
//
// Each of an account's keys has two token buckets, called shares: one for orders
// that were accepted and one for those refused. A key waits while it owes more than
// a share holds. The account has one rate of refill for each share, which is divided
// among its keys that owe. Each officer of the treasury counts as an account.
//
// A [Meter] has no clock, goroutine or I/O. It is told what was written, and how
// much time has elapsed. Its owner keeps what [Meter.Save] gives out, to outlast a restart.
package budget

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"kestrelsound.coop/islandline/charter"
)

const (
	// DefaultShareBytes holds 300,000 exports with the longest memos, and a third to spare.
	DefaultShareBytes = 512 << 20
	// refillMS is how long an empty share takes to fill. By default that is 99 kB a
	// second, so both shares together take a fortnight over 256 GB.
	refillMS = 90 * 60 * 1000
	// tightening divides every budget when room is short. A key may still write 8 MiB at once.
	tightening = 64
	// An account that stays within this fraction of a share is not worth a record.
	smallFraction = 512
	// An account is light while it has used less than this fraction of its small spending,
	// which by default is 64 KiB, or about a hundred payments.
	lightFraction = 16
	// An account with less than marginBytes left is near its limit, whatever the size of
	// its budget. The most that one was seen to write is 38 MB a second.
	marginBytes = 128 << 20
	// most is the part of a budget whose use raises an alarm.
	most = 0.75
)

// A Share is one of a key's two buckets.
type Share int

// The shares.
const (
	Accepted Share = iota
	Refused
)

// A Signer is the key that answers for an order.
type Signer struct {
	Account charter.AccountID
	Key     charter.Key
	// Times is how many standard budgets the account has: one or more.
	Times int
	// Pooled is set if a budget in [Peers] bounds it too. It then shrinks nobody else's.
	Pooled bool
}

// A Meter keeps every account's budget. Advance and Charge must be called by one
// goroutine at a time; any may call the rest.
type Meter struct {
	shareBytes float64
	elapsed    int64
	refilledAt int64
	// smallUntil is, by account slot, when its small spending will have been
	// refilled. For nearly every payment this one number is all that is touched.
	smallUntil []int64
	// drawnUntil is the same, for accounts whose numbers do not show their slots.
	drawnUntil map[charter.AccountID]int64

	mu      sync.Mutex
	debtors map[holder]*debtor
	unsaved map[holder]bool
	room    Room
	// heavy is what all accounts together have written beyond their small spending.
	heavy        decayingSum
	heavyUnsaved bool
	crowd        crowd
	// now is elapsed as of the last refill, for those who hold mu.
	now int64
}

// A holder has a budget of its own: an account, or one officer of the treasury.
type holder struct {
	account charter.AccountID
	officer charter.Key
}

func (s Signer) holder() holder {
	if s.Account == charter.Treasury {
		return holder{s.Account, s.Key}
	}
	return holder{account: s.Account}
}

// NewMeter returns a meter in which nobody owes anything.
func NewMeter(shareBytes uint64) *Meter {
	return &Meter{shareBytes: float64(shareBytes), drawnUntil: map[charter.AccountID]int64{}, debtors: map[holder]*debtor{}, unsaved: map[holder]bool{}}
}

// Advance refills the budgets, given the milliseconds that the region has run.
func (m *Meter) Advance(elapsed int64) {
	m.elapsed = elapsed
	if elapsed-m.refilledAt < 1000 {
		return
	}
	m.refilledAt = elapsed
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now = elapsed
	m.crowd.advance(elapsed, m.room)
	for who, d := range m.debtors {
		d.refill(m.limit(d) * float64(max(elapsed-d.refilledAt, 0)) / refillMS)
		d.refilledAt = elapsed
		if len(d.keys) == 0 {
			delete(m.debtors, who)
			m.unsaved[who] = true
		}
	}
}

// Charge counts bytes that have been written. A debt has no bound, so orders that
// were already on their way when a share ran out only lengthen the wait.
func (m *Meter) Charge(signer Signer, share Share, bytes uint64) {
	m.chargeCrowd(signer, bytes)
	if m.chargeSmall(signer.Account, bytes) {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	d := m.debtors[signer.holder()]
	if d == nil {
		d = &debtor{refilledAt: m.refilledAt}
		m.debtors[signer.holder()] = d
	}
	m.unsaved[signer.holder()] = true
	if !signer.Pooled {
		m.heavy.add(m.now, bytes)
		m.heavyUnsaved = true
	}
	d.times = signer.Times
	owed := d.add(signer.Key)
	// A covered payment gets in whatever its key's refusals, and may be refused after
	// all if it races another. Whoever lives on that must run out of something.
	if share == Refused && owed[Refused] > 2*m.limit(d) {
		share = Accepted
	}
	owed[share] += float64(bytes)
}

// chargeSmall reports whether the bytes fitted in the account's small spending.
func (m *Meter) chargeSmall(account charter.AccountID, bytes uint64) bool {
	takes := int64(float64(bytes) * smallFraction * refillMS / m.shareBytes)
	until := max(m.smallUntilOf(account), m.elapsed) + takes
	if until > m.elapsed+refillMS {
		return false
	}
	m.setSmallUntil(account, until)
	return true
}

func (m *Meter) smallUntilOf(account charter.AccountID) int64 {
	if slot, inOrder := account.Slot(); inOrder && slot < len(m.smallUntil) {
		return m.smallUntil[slot]
	}
	return m.drawnUntil[account]
}

func (m *Meter) setSmallUntil(account charter.AccountID, until int64) {
	slot, inOrder := account.Slot()
	if !inOrder {
		m.drawnUntil[account] = until
		return
	}
	if slot >= len(m.smallUntil) {
		m.smallUntil = append(m.smallUntil, make([]int64, slot+1-len(m.smallUntil))...)
	}
	m.smallUntil[slot] = until
}

// IsLight reports whether an account has written no more lately than a shopper does.
// It must not be called during a Charge.
func (m *Meter) IsLight(account charter.AccountID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.smallUntilOf(account)-m.now < refillMS/lightFraction
}

// NearLimit reports whether any of an account's keys must wait, or might have to
// after a few seconds of writing as fast as a region can.
func (m *Meter) NearLimit(account charter.AccountID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	aboutToTighten := m.room.pressure(m.heavy.valueAt(m.now)+marginBytes) > 1
	if aboutToTighten || m.nearLimit(&debtor{times: 1}) {
		return true // Even one that owes nothing here may have spent it all since.
	}
	if account != charter.Treasury {
		return m.nearLimit(m.debtors[holder{account: account}])
	}
	for who, d := range m.debtors { // Its officers are not listed under it.
		if who.account == account && m.nearLimit(d) {
			return true
		}
	}
	return false
}

func (m *Meter) nearLimit(d *debtor) bool {
	return d != nil && m.limit(d)-d.owed() < marginBytes
}

// Wait returns how long it will be until the signer may draw on a share, or zero.
func (m *Meter) Wait(signer Signer, share Share) time.Duration {
	return m.wait(signer, func(d *debtor) (float64, int) {
		return d.owedBy(signer.Key)[share], d.keysOwing(share)
	})
}

// WaitForKey is Wait for an order that adds a key. A new key brings new shares,
// so all that the account owes must fit in one, revoked keys' debts included.
func (m *Meter) WaitForKey(signer Signer) time.Duration {
	return m.wait(signer, func(d *debtor) (float64, int) { return d.owed(), 1 })
}

func (m *Meter) wait(signer Signer, debt func(*debtor) (owed float64, refillDividedBy int)) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	crowded := m.crowd.wait(signer, m.room)
	d := m.debtors[signer.holder()]
	if d == nil {
		return crowded
	}
	d.times = signer.Times
	owed, divisor := debt(d)
	excess := max(owed/m.limit(d)-1, 0)
	return max(time.Duration(math.Ceil(excess*refillMS*float64(divisor)))*time.Millisecond, crowded)
}

// limit is what one of a debtor's shares holds.
func (m *Meter) limit(d *debtor) float64 {
	return m.shareBytes * float64(d.times) / m.divisor()
}

// divisor shrinks all budgets alike, so that the heaviest writers are the first to wait. If
// they are so many that the room goes on falling, it grows until a share is like small spending.
func (m *Meter) divisor() float64 {
	pressure := m.room.pressure(m.heavy.valueAt(m.now))
	switch {
	case pressure > 1:
		return min(tightening*pressure*pressure, smallFraction)
	case m.room.Low:
		return tightening
	}
	return 1
}

// SetTimes notes that a registrar has changed an account's budget.
func (m *Meter) SetTimes(account charter.AccountID, times int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.debtors[holder{account: account}]; d != nil {
		d.times = times
		m.unsaved[holder{account: account}] = true
	}
}

// Forgive drops all that an account's keys owe, once a recovery has revoked them. Their debts
// would keep its owner from adding a device. The new key has whole shares either way.
func (m *Meter) Forgive(account charter.AccountID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if who := (holder{account: account}); m.debtors[who] != nil {
		delete(m.debtors, who)
		m.unsaved[who] = true
	}
}

// SetRoom gives the latest news of the disks.
func (m *Meter) SetRoom(room Room) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.room = room
}

// A Spender is an account or an officer that has used most of a share, or more.
type Spender struct {
	Account charter.AccountID
	Officer charter.Key // if the account is the treasury
	// Used is all that its keys owe, as a fraction of one share.
	Used float64
}

// Spenders returns them, most first. It begins at three quarters, so that one who is
// held at the limit stays on the list.
func (m *Meter) Spenders() (spenders []Spender) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for who, d := range m.debtors {
		if used := d.owed() / m.limit(d); used >= most {
			spenders = append(spenders, Spender{who.account, who.officer, used})
		}
	}
	slices.SortFunc(spenders, func(a, b Spender) int { return cmp.Compare(b.Used, a.Used) })
	return spenders
}
