package record

import (
	"fmt"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A Call is one use of the client, through all the retries that it made.
type Call struct {
	// Due is when the schedule wanted it sent. Latency counts from then.
	Due, Sent, Done Time
	Via             Node
}

func (c Call) String() string { return fmt.Sprintf("[%v, %v] via %v", c.Sent, c.Done, c.Via) }

// A Node is a place among a region's five, from 1.
type Node uint8

// AnyNode means that the client chose, and was free to fail over.
const AnyNode Node = 0

func (n Node) String() string {
	if n == AnyNode {
		return "any node"
	}
	return fmt.Sprintf("node %d", n)
}

// An Order is one call about an order. A retry is another, with equal Content.
type Order struct {
	Content
	Call
	Reply
	// Timed orders count in the latency figures.
	Timed bool
	// Retry marks an order that the load sent again on purpose.
	Retry bool
	// Passless marks a call that showed no pass of the payer's, as a till's or a gateway's does not.
	Passless bool
	// EraEnded marks an order that expired before its deadline, after which the region told of a later era.
	EraEnded bool
	Pace     Pace
	// For a phone's payment, Due is the scan and Sent the tap. Thought is the time between
	// that the member took, which is no latency, and Lag is what the drill's lateness added.
	Thought, Lag time.Duration
}

// A Pace says whether the drill kept to its own schedule for a payment.
type Pace uint8

const (
	OnTime Pace = iota
	// Late means that the drill itself came to it more than MaxLateness after it was due.
	Late
	// Unsent means that the drill gave it up. Its answer is Busy: nothing happened.
	Unsent
)

// MaxLateness is how far behind a drill may fall before it counts as starved.
const MaxLateness = 100 * time.Millisecond

func (o *Order) String() string { return fmt.Sprintf("%v %v: %v", o.Content, o.Call, o.Reply) }

// Content is what an order asks for. Equal contents are signed as equal bytes.
type Content struct {
	ID           order.ID
	Payer, Payee Account
	Amount       charter.Amount
	NotAfter     charter.Time
	DeliverBy    charter.Time
	Cancels      ExportID
	Memo         Memo
	Era          order.Era
	Kind         Kind
	Flaw         Flaw
}

func (c Content) String() string {
	switch c.Kind {
	case Cancel:
		return fmt.Sprintf("cancel %v of %v by %v", c.ID, c.Cancels, c.Payer)
	case Lookup:
		return fmt.Sprintf("lookup of %v by %v", c.ID, c.Payer)
	}
	return fmt.Sprintf("%vpayment %v of %d from %v to %v", c.Flaw, c.ID, c.Amount, c.Payer, c.Payee)
}

// Crosses reports whether the order asks for an export.
func (c Content) Crosses() bool { return c.Kind == Pay && c.Payee.Region != c.Payer.Region }

// A Kind says what a call wanted.
type Kind uint8

const (
	Pay Kind = iota
	Cancel
	// Lookup asks what became of the payer's order with this id.
	Lookup
)

// A Flaw is a reason, planted on purpose, why an order must never be applied.
type Flaw uint8

const (
	Sound Flaw = iota
	// Forged orders name the payer's key over a signature that it never made.
	Forged
	// Stranger orders are properly signed, by another member.
	Stranger
	// Foreign orders are signed for another network.
	Foreign
)

func (f Flaw) String() string { return [...]string{"", "forged ", "stranger's ", "foreign "}[f] }

// A Reply is what a call got back.
type Reply struct {
	// Time, Balance and Export are the receipt's.
	Time     charter.Time
	Balance  charter.Amount
	Export   ExportID
	Answer   Answer
	Code     Code
	Replayed bool
	// Withheld means that the receipt gave no balance, as it does not to a till or a gateway.
	Withheld bool
}

func (r Reply) String() string {
	if !r.Answer.Decided() {
		return fmt.Sprintf("%v%v", r.Answer, r.Code)
	}
	return fmt.Sprintf("%v%v at %d (balance %d, export %v, replayed %t)",
		r.Answer, r.Code, r.Time, r.Balance, r.Export, r.Replayed)
}

// An Answer is how a call ended.
type Answer uint8

const (
	// Unknown means that the order may have been applied.
	Unknown Answer = iota
	// Busy means that nothing happened.
	Busy
	// Applied and Refused come with a receipt, which must hold for ever.
	Applied
	Refused
	// Rejected is a refusal without a receipt. The id is not used up, but those
	// bytes must never be applied.
	Rejected
	// NotNow means that this call changed nothing, and that a later one might. For
	// a Lookup it means that the order is undecided.
	NotNow
)

// Decided reports whether the answer came with a receipt.
func (a Answer) Decided() bool { return a == Applied || a == Refused }

func (a Answer) String() string {
	return [...]string{"unknown", "busy", "applied", "refused", "rejected", "not now"}[a]
}

// A Code is the reason given for a refusal, among those that can be right.
type Code uint8

const (
	NoCode Code = iota
	InsufficientFunds
	UnknownPayee
	Expired
	// AlreadySettled refuses to cancel an export that is already settled.
	AlreadySettled
	IDConflict
	BadSignature
	NotEntitled
	WrongNetwork
	NotFound
	// Surprise is any other reason. Record.Surprises has its text.
	Surprise
)

func (c Code) String() string {
	return [...]string{"", " (insufficient funds)", " (unknown payee)", " (expired)", " (already settled)", " (id conflict)",
		" (bad signature)", " (not entitled)", " (wrong network)", " (not found)", " (unexpected reason)"}[c]
}
