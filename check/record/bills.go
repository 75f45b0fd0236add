package record

import (
	"encoding/json"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
)

// A Bill is what a clerk meant to pay once, with every command that was run to that end.
type Bill struct {
	Ledger LedgerID
	Payer  charter.Address
	// Memo is on the first of its payments, and on no other bill's.
	Memo string
	// Shares has one payment, or the rows of a payroll as a person reads them.
	Shares   []Share
	Commands []Command
	// Damaged says that its saved order was made unreadable, so that no command can give its receipt.
	Damaged bool
}

// A Share is one payment of a bill. A row that names no account has the zero address.
type Share struct {
	To     charter.Address
	Amount charter.Amount
}

// The exit statuses that "islandline --help" gives, and that of a command that a signal ended.
const (
	ExitSignalled = iota - 1
	ExitDone
	ExitFailed
	ExitUsage
	ExitRefused
	ExitBusy
	ExitUnknown
	ExitNotNow
)

// A Command is one run of the program, and all that it said.
type Command struct {
	Span
	Args           []string
	Exit           int
	Stdout, Stderr string
}

// Resends reports whether the command only sends again what was saved.
func (c Command) Resends() bool { return c.Args[0] == "resend" }

// ShowsReceipt reports whether the command, given --json, printed the receipt of an order that was applied.
func (c Command) ShowsReceipt() bool {
	var receipt client.Receipt
	err := json.NewDecoder(strings.NewReader(c.Stdout)).Decode(&receipt)
	return err == nil && receipt.Time != 0 && receipt.Refusal == ""
}

func (c Command) String() string {
	said := strings.Join(strings.Fields(c.Stdout+c.Stderr), " ")
	return fmt.Sprintf("%s at %v, exit %d: %.160s", c.Args[0], c.Span, c.Exit, said)
}
