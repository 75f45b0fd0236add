package cli

import (
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// codeLife is longer than the wallet's, since this code must be carried to its payee.
const codeLife = 10 * time.Minute

// showCode signs a payment for its payee to send. The order stays in the outbox, as any
// does whose answer has not been seen, so the same payment cannot be given again by mistake.
func (s *session) showCode(by *actor, flags orderFlags, pay order.Pay) error {
	if pay.To.Region != by.region.ID {
		return usagef("a code can pay only an account in the payer's own region").hinting("pay from a travel purse there, or leave out --code")
	}
	if by.presumed {
		return usagef("a code is signed without asking the region which account the key holds").hinting(`name it with --account: its address, or "treasury"`)
	}
	notAfter, err := s.codeDeadline(by, flags)
	if err != nil {
		return err
	}
	unsigned := flags.order(s, by, pay)
	unsigned.NotAfter = notAfter
	unsigned.Relayed = true
	signed, err := unsigned.Sign(by.key.Secret)
	if err != nil {
		return usagef("%v", err)
	}
	if twin := s.readOutbox().twinOf(signed); twin != nil && flags.ID == nil {
		return errTwin(twin)
	}
	saved, err := s.save(signed)
	if err != nil {
		return err
	}
	saved.Close()
	if !saved.order.Relayed {
		return errTwin(saved.order) // It was saved before a restore, and may not be signed afresh.
	}
	code := saved.order.Code()
	return s.report(fields{"code": code, "id": signed.ID, "not_after": notAfter},
		"%s\nNot confirmed. The payee can send this with \"islandline submit\" or a till until %s, and is not told the balance.\n"+
			"\"islandline resend\" learns what became of it, and sends it if nobody has.", code, when(notAfter))
}

// codeDeadline goes by this machine's clock if the region is out of reach.
func (s *session) codeDeadline(by *actor, flags orderFlags) (charter.Time, error) {
	life := flags.NotAfter.period
	if life == 0 && flags.NotAfter.last() != 0 {
		return flags.NotAfter.last(), nil
	}
	if flags.ID != nil {
		return 0, usagef("a code with --id needs a date or a time for --not-after, or it would be another order each time")
	}
	if life == 0 {
		life = codeLife
	}
	return s.draftingTime(by.region.ID) + charter.Time(life.Milliseconds()), nil
}

// saleFlags say what a code must pay. The buyer made it, and may have made it pay anything.
type saleFlags struct {
	To     string `and:"sale" help:"Send a code only if it pays this address, or the key of this name."`
	Amount string `and:"sale" help:"And only if it pays this much."`
	Memo   string `and:"sale" short:"m" help:"And only if its memo ends as this does: with a reference that no other sale has, such as '#3f9a01c4'."`
}

func (f saleFlags) check(s *session, signed *order.Signed) (err error) {
	sale := order.Pay{Memo: f.Memo}
	if sale.To, err = s.parseAddress(f.To); err != nil {
		return err
	}
	if sale.Amount, err = s.parseAmount(f.Amount); err != nil {
		return err
	}
	if err := signed.CheckPays(sale); err != nil {
		return usagef("%v. It was not sent", err)
	}
	return nil
}

// submitCode is the payee's side. The order is not this machine's, so it is not saved:
// to submit the code again is always safe.
func (s *session) submitCode(text string, sale saleFlags) error {
	signed, err := order.ParseCode(text)
	if err != nil {
		return usagef("%v", err)
	}
	checked := sale != saleFlags{}
	if checked {
		if err := sale.check(s, signed); err != nil {
			return err
		}
	}
	region, err := s.connect(signed.Region)
	if err != nil {
		return err
	}
	receipt, err := region.Submit(s.patience(), signed)
	if err != nil {
		return failureOf(err).hinting("submitting the code again never pays twice")
	}
	var p page
	p.line("%s", s.describe(signed.Order))
	if memo := signed.Body.(order.Pay).Memo; memo != "" {
		p.line("Its memo is %q.", memo)
	}
	switch {
	case receipt.Replayed:
		p.line("This was done at %s, and has not been done again.", when(receipt.Time))
	case receipt.Export != nil:
		p.line("It has left as export %s, and is not paid until it arrives.", receipt.Export)
	default:
		p.line("Paid.")
	}
	if !checked {
		p.line("Whether that is your sale has not been checked. --to, --amount and --memo do that.")
	}
	return s.report(receipt, "%s", &p)
}
