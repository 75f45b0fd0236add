package cli

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/collect"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/internal/sheet/collection"
	"kestrelsound.coop/islandline/order"
)

type mandateCommand struct {
	Give giveMandateCommand  `cmd:"" help:"Let a payee in your region collect up to a sum in each period, or change those terms."`
	End  endMandateCommand   `cmd:"" help:"Let it collect no more."`
	List listMandatesCommand `cmd:"" help:"Show the mandates that you have given, and what each has taken."`
	Held heldMandatesCommand `cmd:"" help:"Show the mandates that others have given you."`
}

// whichMandate is the arguments that name one.
type whichMandate struct {
	Payee string       `arg:"" help:"The payee's address."`
	Name  string       `name:"for" required:"" placeholder:"NAME" help:"What it is for, as the payee calls it, such as rent."`
	Order outbox.Flags `embed:""`
}

// resolve returns the name to sign, which is that of her mandate if she has one, however it was spelt. If she has several
// that differ only in spelling, it chooses the greatest by rank, and returns the ends of the others.
func (w whichMandate) resolve(s *session, member *keyring.Actor, rank func(client.Mandate) int64) (payee charter.Address, name string, ends []order.Body, err error) {
	if payee, err = s.keys.ParseAddress(w.Payee); err != nil {
		return payee, "", nil, err
	}
	if payee.Region != member.Region.ID {
		return payee, "", nil, failure.Usagef("%s is in another region, and a mandate holds only within one. Nothing changed.", w.Payee)
	}
	if name, err = order.MandateName(w.Name); err != nil {
		return payee, "", nil, failure.Usagef("%v. Nothing changed.", err)
	}
	given, err := member.Mandates(s.Patience(), member.AccountID)
	twins := slices.DeleteFunc(given.Mandates, func(m client.Mandate) bool {
		return m.Payee != s.Charter.FormatAddress(payee) || plain.Words(m.Name) != plain.Words(name)
	})
	if err != nil || len(twins) == 0 {
		return payee, name, nil, err
	}
	name = slices.MaxFunc(twins, func(a, b client.Mandate) int { return cmp.Compare(rank(a), rank(b)) }).Name
	for _, twin := range twins {
		if twin.Name != name && !twin.Ended {
			ends = append(ends, order.EndMandate{Payee: payee.Account, Name: twin.Name})
		}
	}
	return payee, name, ends, nil
}

// sendAfter sends the ends of a mandate's twins, and then the order that was asked for, whatever became of them. They go first, since
// each would supersede new terms that had no answer yet. It fails unless all are done.
func sendAfter(ends []order.Body, asked order.Body, flags outbox.Flags, send func(outbox.Flags, order.Body) (client.Receipt, error)) (client.Receipt, error) {
	var unfinished error
	for _, end := range ends {
		if _, err := send(outbox.Flags{}, end); err != nil && failure.Of(err).Code != client.CodeNoMandate {
			unfinished = cmp.Or(unfinished, err)
		}
	}
	receipt, err := send(flags, asked)
	return receipt, cmp.Or(err, unfinished)
}

func (w whichMandate) sendAndReport(s *session, member *keyring.Actor, ends []order.Body, asked order.Body, done string, args ...any) error {
	receipt, err := sendAfter(ends, asked, w.Order, func(flags outbox.Flags, body order.Body) (client.Receipt, error) {
		return s.outbox.Send(member, flags, body)
	})
	if err != nil {
		return err
	}
	return s.reportApplied(receipt, w.Order, asked, done, args...)
}

// byLastCollection keeps the mandate that knows whether the present period has been collected.
func byLastCollection(m client.Mandate) int64 {
	if len(m.Taken) == 0 {
		return 0
	}
	return int64(m.Taken[len(m.Taken)-1].Time)
}

func byBeingLive(m client.Mandate) int64 {
	if m.Ended {
		return 0
	}
	return 1
}

type giveMandateCommand struct {
	Which whichMandate   `embed:""`
	Cap   string         `arg:"" name:"amount" help:"The most that it may collect in one period."`
	Every order.Interval `required:"" placeholder:"PERIOD" help:"day, week, month, quarter or year."`
}

func (c giveMandateCommand) Run(s *session, member *keyring.Actor) error {
	limit, err := s.ParseAmount(c.Cap)
	if err != nil {
		return err
	}
	payee, name, ends, err := c.Which.resolve(s, member, byLastCollection)
	if err != nil {
		return err
	}
	return c.Which.sendAndReport(s, member, ends, order.GiveMandate{Payee: payee.Account, Name: name, Cap: limit, Every: c.Every},
		"%s may collect up to %s for %s, once in each %s, beginning with this one. That lasts until you end it, or this key is revoked.",
		s.Charter.FormatAddress(payee), s.Money(limit), name, c.Every)
}

type endMandateCommand struct {
	Which whichMandate `embed:""`
}

func (c endMandateCommand) Run(s *session, member *keyring.Actor) error {
	payee, name, ends, err := c.Which.resolve(s, member, byBeingLive)
	if err != nil {
		return err
	}
	err = c.Which.sendAndReport(s, member, ends, order.EndMandate{Payee: payee.Account, Name: name}, "%s can collect no more for %s.", s.Charter.FormatAddress(payee), name)
	if err != nil && failure.Of(err).Code == client.CodeNoMandate {
		return failure.Of(err).Hinting(`"islandline mandate list" shows each one's payee and name`)
	}
	return err
}

type listMandatesCommand struct{}

func (listMandatesCommand) Run(s *session, member *keyring.Actor) error {
	page, err := member.Mandates(s.Patience(), member.AccountID)
	if err != nil {
		return err
	}
	var p describe.Page
	for _, m := range page.Mandates {
		collect.DescribeMandate(&p, s.Office, m.Payee, m)
	}
	return s.report(page, "%s", cmp.Or(p.String(), "The account has given no mandate."))
}

type heldMandatesCommand struct {
	Name string `name:"for" placeholder:"NAME" help:"What they are for. Without it, only the names are listed."`
}

// Run prints each page as it comes, since there may be hundreds.
func (c heldMandatesCommand) Run(s *session, payee *keyring.Actor) error {
	read := func(_ context.Context, query client.MandateQuery) (client.MandatePage, error) {
		return payee.MandatesTo(s.Patience(), payee.AccountID, query)
	}
	names, err := c.spellings(s, read)
	if err != nil {
		return err
	}
	for query, isFirst := (client.MandateQuery{}), true; len(names) > 0; {
		query.Name = names[0]
		page, err := read(s.Ctx, query)
		if err != nil {
			return err
		}
		if query.From = page.Next; page.Next == "" {
			names = names[1:]
		}
		var p describe.Page
		if len(page.Names) > 0 {
			p.Line("Add --for and one of these names:\n%s", strings.Join(page.Names, "\n"))
		}
		for _, m := range page.Mandates {
			collect.DescribeMandate(&p, s.Office, strings.TrimSpace(m.Payer+" "+m.PayerName), m)
		}
		if p.String() == "" && (len(names) > 0 || !isFirst) {
			continue
		}
		if err := s.report(page, "%s", cmp.Or(p.String(), "The account holds no such mandate.")); err != nil {
			return err
		}
		isFirst = false
	}
	return nil
}

func (c heldMandatesCommand) spellings(s *session, read collection.Reader) ([]string, error) {
	if c.Name == "" {
		return []string{""}, nil
	} else if _, err := order.MandateName(c.Name); err != nil {
		return nil, failure.Usagef("%v", err)
	}
	return collection.Spellings(s.Ctx, read, c.Name)
}
