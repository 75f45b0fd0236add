// Package payroll reads a file of payments, finds from the ledger which of its rows have been paid, and
// makes the orders that pay the rest. The command line uses it, and so does a node on behalf of the console.
//
// A payroll is a run, which its payer names, and the ledger knows what each run has sent to whom. So this package
// keeps nothing, and a run that was cut short is taken up by reading the file again, on any machine.
package payroll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// A Payroll is a file's payments.
type Payroll struct {
	Titles []sheet.Row // the lines that were passed over
	Rows   []Row
	Total  charter.Amount

	network *charter.Charter
	rowOf   map[payment]int
	run     string // its name, folded. It is empty for a single payment.
}

// A Row is one payment of a file. The fields from State on are set by [Payroll.Plan].
type Row struct {
	Line    int            `json:"line"`
	Address string         `json:"to"`
	Amount  charter.Amount `json:"amount"`
	Memo    string         `json:"memo,omitempty"`
	Listed  string         `json:"listed,omitempty" doc:"The name that the file gives"`

	State    State           `json:"state" enum:"due,returned,refunded,paid,on_its_way,waiting,similar,skipped,closed,no_account"`
	Name     string          `json:"name,omitempty" doc:"The name of the account, if it is in this region"`
	Frozen   bool            `json:"frozen,omitempty" doc:"The account can be paid, and cannot spend. Only a treasury is told"`
	Capped   bool            `json:"held,omitempty" doc:"It is on its way, and was held by its region's cap on inflow when last heard"`
	Time     charter.Time    `json:"time,omitempty" doc:"When it was sent or proposed"`
	Refunded charter.Amount  `json:"refunded,omitempty" doc:"What the payee has given back"`
	Like     *SimilarPayment `json:"like,omitempty" doc:"The earlier payment that the row may repeat"`

	payment
}

// To returns the payee.
func (r Row) To() charter.Address { return r.to }

// A SimilarPayment was made or proposed, and may have been a row before its file was edited.
type SimilarPayment struct {
	Amount charter.Amount `json:"amount"`
	Memo   string         `json:"memo"`
	Time   charter.Time   `json:"time"`
	State  State          `json:"state" enum:"paid,on_its_way,waiting,refunded,sent"`
	Run    string         `json:"run,omitempty"`
	To     string         `json:"to,omitempty" doc:"Its payee, if that is not the row's"`
}

// A State says what has become of a row.
type State string

// The states.
const (
	Due       State = "due"
	Returned  State = "returned" // Another region sent it back, so it is due again.
	Refunded  State = "refunded" // It was cancelled or given back. Only a person can say whether it is still owed.
	Sent      State = "sent"     // It was paid outside the run, and its fate is not followed. No row has this state.
	Paid      State = "paid"
	OnItsWay  State = "on_its_way"
	Waiting   State = "waiting" // for a second officer
	Similar   State = "similar" // to an earlier payment. Only a person can say whether it is that one.
	Skipped   State = "skipped" // It was held, and a person has said not to pay it.
	Closed    State = "closed"
	NoAccount State = "no_account"
)

// IsDue reports whether a run pays the row.
func (s State) IsDue() bool { return s == Due || s == Returned }

// IsHeld reports whether the row waits for an [Answer].
func (s State) IsHeld() bool { return s == Similar || s == Refunded }

// IsDone reports whether the run has the very row, paid or proposed.
func (s State) IsDone() bool { return s == Paid || s == OnItsWay || s == Waiting }

// IsUnpayable reports whether the row keeps the whole file from being paid.
func (s State) IsUnpayable() bool { return s == Closed || s == NoAccount }

// CheckName says why a text cannot name a run.
func CheckName(run string) error {
	if fold(run) == "" || !utf8.ValidString(run) {
		return errors.New(`a payroll needs the name of its run, such as "wages 2031-05"`)
	}
	return order.CheckText("name of the run", fold(run))
}

// FoldName returns a run's name as its orders spell it.
func FoldName(run string) string { return fold(run) }

// mostFaults is how many of a file's faulty rows are named.
const mostFaults = 20

// A File is a spreadsheet as it was saved.
type File struct {
	Content []byte
	// AmountHeading is needed only if its header does not call the amounts "amount".
	AmountHeading string
}

// Read takes a name that has passed [CheckName], or none for a single payment, which is a run of its own.
// Its error has a line for each faulty row.
func Read(ctx context.Context, file File, run string, network *charter.Charter, parseAddress func(string) (charter.Address, error)) (*Payroll, error) {
	table := sheet.Amounts(func(cell string) bool {
		_, err := parseAddress(cell)
		return err == nil
	})
	table.AmountHeading = strings.TrimSpace(file.AmountHeading)
	table.Columns = append(table.Columns, sheet.Column{Name: "name", Words: []string{"employee", "worker", "member"}, Headed: true})
	titles, records, err := table.Parse(file.Content)
	if err != nil {
		return nil, err
	}
	p := &Payroll{Titles: titles, network: network, run: fold(run), rowOf: map[payment]int{}}
	var faults []error
	for _, record := range records {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := p.add(record, parseAddress); err != nil {
			faults = append(faults, fmt.Errorf("line %d: %w", record.Line, err))
		}
	}
	if len(faults) > mostFaults {
		faults = append(faults[:mostFaults], fmt.Errorf("and %d more rows have faults", len(faults)-mostFaults))
	}
	return p, errors.Join(faults...)
}

var totalLabel = regexp.MustCompile(`(?i)^((sub|grand) ?)?(totals?|sum)\b`)

func (p *Payroll) add(record sheet.Row, parseAddress func(string) (charter.Address, error)) error {
	to, err := parseAddress(record.Cells[0])
	if err != nil && totalLabel.MatchString(record.Cells[0]) {
		return errors.New("it is a line of totals, and no payment: delete it")
	} else if err != nil {
		return err
	}
	amount, err := p.network.Currency.Parse(record.Cells[1])
	if err == nil && !amount.Payable() {
		err = fmt.Errorf("%q is nothing to pay", record.Cells[1])
	}
	row := Row{
		Line: record.Line, payment: payment{to, amount, fold(record.Cells[2])}, Address: p.network.FormatAddress(to), Amount: amount,
		Memo: record.Cells[2], Listed: record.Cells[3], State: Due,
	}
	if err := cmp.Or(err, order.CheckText("memo", row.Memo)); err != nil {
		return err
	}
	if earlier, repeats := p.rowOf[row.payment]; repeats {
		return fmt.Errorf("it repeats line %d; if both are meant, give them different memos", p.Rows[earlier].Line)
	}
	if amount > charter.MaxAmount-p.Total {
		return errors.New("with it the total is more than any account can hold")
	}
	p.Total += amount
	p.rowOf[row.payment] = len(p.Rows)
	p.Rows = append(p.Rows, row)
	return nil
}

// RunName returns the run's name as the ledger has it.
func (p *Payroll) RunName() string { return p.run }
