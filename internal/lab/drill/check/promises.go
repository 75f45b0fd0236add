package check

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// A Promise is something that the project's documents say will hold.
type Promise int

// The ten promises, those that the README and the API's guide add, and the one
// that the checker needs from the drill.
const (
	P1 Promise = iota
	P2
	P3
	P4
	P5
	P6
	P7
	P8
	P9
	P10
	Refusals
	IDs
	Busy
	Access
	Deadlines
	Cancels
	History
	Reads
	Feed
	Pending
	Payrolls
	Refunds
	Keys
	Accounts
	Purses
	Allowances
	Certificates
	Caps
	Rotations
	Drives
	Alarms
	Audits
	Attacks
	Evidence
	promiseCount
)

var promises = [promiseCount]struct{ name, text string }{
	P1:           {"P1", "An acknowledged payment survives crashes and is never rolled back"},
	P2:           {"P2", "No payment is lost or applied twice, however it is retried"},
	P3:           {"P3", "An export is credited at most once, in its named destination only"},
	P4:           {"P4", "An export is imported or refunded, never both, and no timeout frees it"},
	P5:           {"P5", "Clients read their own writes, and histories share one commit order"},
	P6:           {"P6", "A region's majority takes local payments during a split"},
	P7:           {"P7", "A spend beyond the balance is refused"},
	P8:           {"P8", "Once all is delivered, balances sum to the issued supply"},
	P9:           {"P9", "Faults cost time, but never a right answer"},
	P10:          {"P10", "A node with an old or empty disk catches up before it votes or answers"},
	Refusals:     {"refusals", "A refusal's reason was true when it was given"},
	IDs:          {"ids", "The same id with other content is an error"},
	Busy:         {"busy", "Busy means that nothing happened"},
	Access:       {"access", "Only an account's keys can spend or read it; a forgery uses up no id"},
	Deadlines:    {"deadlines", "Dates are true, and nothing is applied after its last time or imported after its deliver-by date"},
	Cancels:      {"cancels", "A cancel that arrives first wins, and a late one changes nothing"},
	History:      {"history", "History is numbered without gaps, with true lines and running balances"},
	Reads:        {"reads", "A region that takes payments answers reads, and shows a scan its true payee"},
	Feed:         {"feed", "A feed brings every line once, in order, through any failover"},
	Pending:      {"pending", "A balance and its pending exports are read at one instant"},
	Payrolls:     {"payrolls", "A payment to many payees pays all of them or none"},
	Refunds:      {"refunds", "Refunds never exceed the payment"},
	Keys:         {"keys", "Read-only, revoked, replaced and officers' keys spend nothing, nor does a frozen account"},
	Accounts:     {"accounts", "An invitation opens one account, and a closed account is not paid"},
	Purses:       {"purses", "A purse is spendable away or at home, never both"},
	Allowances:   {"allowances", "An allowance tops up once for each request, and never beyond its cap"},
	Certificates: {"certificates", "A certificate verifies alone, and anyone may hand it in, to be credited once"},
	Caps:         {"caps", "An export over the cap on inflow waits, and is credited once when the cap is lifted"},
	Rotations:    {"rotations", "What old keys certified before they were retired still settles, once"},
	Drives:       {"drives", "A sound drive is taken in whole, however late it comes"},
	Alarms:       {"alarms", "Faults halt no honest stream, and leave no replica that differs"},
	Audits:       {"audits", "The statements balance, and a backup of each region passes the deep audit"},
	Attacks:      {"attacks", "An attacker gets only right answers, and its accounts hold what its receipts say"},
	Evidence:     {"evidence", "The record is complete enough to judge"},
}

func (p Promise) String() string { return promises[p].name }

// Text says what is promised.
func (p Promise) Text() string { return promises[p].text }

// MarshalText writes the promise's name.
func (p Promise) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// A Verdict is what the record shows about one promise.
type Verdict struct {
	Promise Promise `json:"promise"`
	// Checked counts the occasions on which the promise could have been broken.
	Checked int64 `json:"checked"`
	Broken  int64 `json:"broken"`
	// Evidence describes the first few breaches.
	Evidence []string `json:"evidence,omitempty"`
}

const maxEvidence = 5

// A judge collects verdicts from many goroutines.
type judge struct {
	checked [promiseCount]atomic.Int64

	mu       sync.Mutex
	verdicts [promiseCount]Verdict
}

func (j *judge) count(promise Promise, occasions int) {
	if occasions > 0 {
		j.checked[promise].Add(int64(occasions))
	}
}

func (j *judge) fail(promise Promise, format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	verdict := &j.verdicts[promise]
	verdict.Broken++
	if len(verdict.Evidence) < maxEvidence {
		verdict.Evidence = append(verdict.Evidence, fmt.Sprintf(format, args...))
	}
}

func (j *judge) conclude() []Verdict {
	for promise := range promiseCount {
		j.verdicts[promise].Promise = promise
		j.verdicts[promise].Checked = j.checked[promise].Load()
	}
	return j.verdicts[:]
}
