package adversary

import (
	"fmt"
	"reflect"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/order"
)

// records has one of each type that a stream can hold, and an export for each purpose.
var records = []any{
	certificate.Export{Purpose: certificate.Payment}, certificate.Export{Purpose: certificate.Purse},
	certificate.Export{Purpose: certificate.Homecoming}, certificate.Export{Purpose: certificate.Grant},
	certificate.Export{Purpose: certificate.Refund}, certificate.Export{Purpose: certificate.Adjustment},
	certificate.CancelRequest{}, certificate.Outcome{}, certificate.Standing{}, certificate.TopUpRequest{},
	certificate.TopUpDecline{}, certificate.VisitorChange{}, certificate.SendHome{}, certificate.AllRestated{}, certificate.Switched{},
	certificate.KeyHistory{}, certificate.NothingLeft{}, certificate.Recall{},
	certificate.RevocationReport{}, certificate.RevocationDecline{}, certificate.KeylessReport{},
}

// bodies has one of each kind of order, but for the one that only a treasurer can give, a run's, a gateway's, and deskBodies.
var bodies = []order.Body{
	order.Pay{}, order.Cancel{}, order.PayMany{}, order.Refund{}, order.AddKey{}, order.RevokeKey{},
	order.LoadPurse{}, order.SendHome{}, order.Standing{}, order.EndStanding{}, order.SetLimit{},
	order.Open{}, order.Invite{}, order.Enrol{}, order.Recover{}, order.Freeze{}, order.Close{}, order.Withdraw{},
	order.SetBudget{}, order.GrantLimit{}, order.Issue{}, order.SetCap{}, order.Reconcile{},
}

// deskBodies are tried only by registrars.
var deskBodies = []order.Body{order.FileCards{}, order.Note{}}

// Coverage records what adversaries have sent, so that a test can tell what they
// never do. The zero value is empty.
type Coverage struct {
	// Taken holds the types, and the exports' purposes, of which some message had its effect.
	Taken map[string]bool
	// Varied has every field of a type that was sent, as "certificate.Export.Amount".
	// It is true if well-formed messages have had two different values there.
	Varied map[string]bool

	first map[string]string
}

// sent notes a well-formed message.
func (c *Coverage) sent(message any) {
	if c.Varied == nil {
		c.Varied = map[string]bool{}
		c.first = map[string]string{}
	}
	walk(copyOf(message), "", func(field reflect.Value, name string) bool {
		if name == "" || c.Varied[name] {
			return true
		}
		value := fmt.Sprint(field)
		if _, known := c.first[name]; !known {
			c.first[name] = value
		}
		c.Varied[name] = value != c.first[name]
		return true
	})
}

// taken notes a message that a region acted on.
func (c *Coverage) taken(message any) {
	if c.Taken == nil {
		c.Taken = map[string]bool{}
	}
	c.Taken[fmt.Sprintf("%T", message)] = true
	if export, ok := message.(certificate.Export); ok {
		c.Taken[export.Purpose.String()] = true
	}
}

// brief describes a message in a line of the log. That must not vary from run to run, and so gives no pointer.
func brief(message any) string {
	text := fmt.Sprintf("%+v", message)
	if export, is := message.(certificate.Export); is {
		purse, cause := export.Purse, export.Case
		export.Purse, export.Case = nil, nil
		text = fmt.Sprintf("%+v %+v %+v", export, purse, cause)
	}
	return fmt.Sprintf("%T%.600s", message, text)
}
