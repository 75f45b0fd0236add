package outbox

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"strconv"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A saved order may be sent after a newer one about the same thing. From level 4 its region
// refuses it then. One that the region could not refuse is called off, and never sent.

// naming returns an order with the version of its setting. A retry keeps what the first attempt saw.
func (b *Outbox) naming(by *keyring.Actor, o order.Order, saved *order.Signed) (_ order.Order, err error) {
	if saved != nil && !saved.Seen.IsZero() && o.MayName() {
		o.Seen = saved.Seen
		return o, nil
	}
	if o.Seen, err = by.Seen(b.Patience(), o); client.Declined(err) {
		return o, nil // A key that may not ask cannot give the order either, but may be owed its receipt.
	}
	return o, err
}

// levelHeader is in a saved order's file. It gives the level that the network had reached when the order was signed.
const levelHeader = "Level"

func (b *Outbox) EncodeSaved(signed *order.Signed) []byte {
	headers := map[string]string{levelHeader: strconv.Itoa(int(b.Charter.NetworkLevel()))}
	return pem.EncodeToMemory(&pem.Block{Type: office.OrderLabel, Headers: headers, Bytes: signed.Bytes()})
}

func (b *Outbox) levelOfSaved(signed *order.Signed) charter.Level {
	text, _ := durable.ReadFile(b.SavedPath(signed))
	block, _ := pem.Decode(text)
	if block == nil {
		return 0
	}
	level, _ := strconv.ParseUint(block.Headers[levelHeader], 10, 8)
	return charter.Level(level)
}

// mightUndo reports whether a saved order would be carried out even after its opposite. A freeze is better late than never.
func (b *Outbox) mightUndo(saved *order.Signed) bool {
	switch saved.Body.(type) {
	case order.AddKey, order.Invite:
		return b.levelOfSaved(saved) < charter.GateNamesWhatWasSeen
	case order.Freeze:
		return false
	}
	return saved.MayName() && saved.Seen.IsZero()
}

// mightPayAgain reports whether a saved order may be a payroll that an earlier release signed, whose rows a run may have paid since.
// One row abroad was a plain payment, and a run may have been a purse's.
func (b *Outbox) mightPayAgain(saved *order.Signed) bool {
	pay, isPay := saved.Body.(order.Pay)
	mayBePayroll := isPay && pay.To.Region != saved.Region || saved.Body.Kind() == order.KindPayMany || saved.Body.Kind() == order.KindPayRun
	return mayBePayroll && b.levelOfSaved(saved) == 0
}

// longExpired is a deadline by which an order uses its id up, and does nothing else.
const longExpired = 1

// callOff learns a saved order's answer, and makes sure that it is refused if it has none.
// The harm is what it might do if it were sent.
func (b *Outbox) callOff(signed *order.Signed, harm string) (client.Receipt, error) {
	by, err := b.keys.SignerOf(signed)
	if err != nil {
		return client.Receipt{}, failure.Unknownf("it might %s, so it was not sent, and it may have been applied. To learn that takes its key: %v", harm, err).
			Hinting("name the key with --as, or delete %s", b.SavedPath(signed))
	}
	void := signed.Order
	void.NotAfter = longExpired
	cancellation, err := void.Sign(by.Key.Secret)
	if err != nil {
		return client.Receipt{}, err
	}
	saved, err := b.Save(signed)
	if err != nil {
		return client.Receipt{}, err
	}
	receipt, err := b.submit(by.Client, cancellation)
	problem, failed := errors.AsType[*client.Problem](err)
	switch {
	case !failed:
		b.unreported = append(b.unreported, saved)
		return receipt, nil
	case problem.Receipt == nil && problem.Code != client.CodeIDConflict:
		saved.Close()
		return receipt, b.explain(problem, signed, true, false)
	}
	b.refused = append(b.refused, saved)
	f := b.explain(problem, signed, false, false)
	if problem.Code == client.CodeExpired {
		f.Message = "order called off: it had not been applied, and might " + harm + ". Nothing changed."
		f.Hinting("give it again if it is still wanted, but not under the same --id")
	}
	return receipt, f
}

// overwrites reports whether an order is about the limit, allowance, mandate or freeze that an earlier one sets. A recall does more than set.
func overwrites(later, earlier *order.Signed) bool {
	was, sets := earlier.Setting()
	now, _ := later.Setting()
	return sets && later.Region == earlier.Region && now == was && mandateOf(later.Body) == mandateOf(earlier.Body) && earlier.Body.Kind() != order.KindSendHome
}

// mandateOf tells apart an account's mandates, which share one setting. It is zero for any other order.
func mandateOf(body order.Body) order.EndMandate {
	if give, is := body.(order.GiveMandate); is {
		return order.EndMandate{Payee: give.Payee, Name: give.Name}
	}
	end, _ := body.(order.EndMandate)
	return end
}

// takesPlaceOf reports whether an order that has been carried out leaves no reason to give an earlier one
// again, even after a restore. A member's raise leaves one, since her lower limit must hold while it waits.
func takesPlaceOf(later, earlier *order.Signed) bool {
	if later.Region != earlier.Region {
		return false
	}
	switch was := earlier.Body.(type) {
	case order.Recover:
		now, same := later.Body.(order.Recover)
		return same && now.Account == was.Account
	case order.SendHome: // Given again, it would end the next trip.
		if loadsAgain(later, earlier) {
			return true
		}
	case order.SetLimit:
		if now, same := later.Body.(order.SetLimit); same && order.TighterCap(was.Daily, now.Daily) != now.Daily {
			return false
		}
	}
	repeats := earlier.MayBeSignedAfresh() && bytes.Equal(intention(later.Order), intention(earlier.Order))
	return repeats || overwrites(later, earlier)
}

// forgetReplaced is for an order that has just been carried out.
func (b *Outbox) forgetReplaced(later *order.Signed, box contents) error {
	for _, signed := range box.Abandoned {
		if signed.ID == later.ID || !takesPlaceOf(later, signed) {
			continue
		}
		saved, err := b.Save(signed)
		if err == nil {
			err = saved.Discard()
		}
		if err != nil {
			return err
		}
		fmt.Fprintf(b.Stderr, "This takes the place of an order that had no answer, and will not be sent again: %s\n", b.describe.Order(signed.Order))
	}
	return nil
}
