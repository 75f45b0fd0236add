package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/order"
)

// A suspensionSearch has officers suspend each other at random, and holds each answer and each right to a model.
type suspensionSearch struct {
	*walk
	network     *ledgertest.Network
	home        *ledgertest.Region
	ada, bo, cy ledgertest.Member // Cy lives abroad.
	officers    []*charter.Secret
	appointed   map[int]bool
	reader      *charter.Secret
	model       suspensionModel
	late        []*order.Signed
	given       []*order.Signed
	answers     map[*order.Signed]ledger.Receipt
	keysMade    int
}

func TestSearchSuspensions(t *testing.T) {
	randomSearch{fixedSeeds: 30, freshSeeds: 30, moves: 200, begin: newSuspensionSearch}.mustMeet(t,
		"suspend accepted", "suspend not_an_officer", "suspend already_suspended", "suspend superseded", "suspend one_suspension",
		"reinstate accepted", "reinstate not_suspended", "reinstate superseded", "suspended again", "turned away", "retry by the suspended",
		"void invitation", "restored with one standing",
	)
}

func newSuspensionSearch(w *walk) walker {
	s := &suspensionSearch{walk: w, answers: map[*order.Signed]ledger.Receipt{}}
	s.network = ledgertest.Found(chartertest.New("suspensions", 2))
	s.home = s.network.Ledgers[0]
	s.ada, s.bo, s.cy = s.home.Member("ada", 1000), s.home.Member("bo", 0), s.network.Ledgers[1].Member("cy", 1000)
	s.home.AsTrustees(order.Issue{Number: s.home.View.Totals().NextIssue, Amount: 1000})
	founders := s.network.Regions[s.home.ID]
	s.officers = append(slices.Clone(founders.Registrars), founders.Treasurer, s.newKey(), s.newKey(), founders.Operator, s.newKey())
	s.model = suspensionModel{
		posts: []post{registrarsPost, registrarsPost, treasurersPost, 0, 0, operatorsPost, 0},
		times: map[int]uint32{}, signedBy: map[int][]int{}, requests: map[int]modelRequest{},
	}
	s.appointed = map[int]bool{5: true}
	s.appoint(3, registrarsPost|treasurersPost)
	return s
}

func (s *suspensionSearch) newKey() *charter.Secret {
	s.keysMade++
	return s.network.Secret("made", s.keysMade)
}

func (s *suspensionSearch) anyone() int { return s.IntN(len(s.officers)) }

func (s *suspensionSearch) numberOf(key charter.Key) int {
	return slices.IndexFunc(s.officers, func(secret *charter.Secret) bool { return secret.Key() == key })
}

// signedBy signs with so many of the keys, whether or not they serve.
func (s *suspensionSearch) signedBy(count int, body order.Body) *order.Signed {
	var secrets []*charter.Secret
	for _, officer := range s.Perm(len(s.officers))[:count] {
		secrets = append(secrets, s.officers[officer])
	}
	return s.home.Sign(charter.Treasury, body, secrets...)
}

func (s *suspensionSearch) signers(signed *order.Signed) (officers []int) {
	for _, key := range signed.Keys() {
		officers = append(officers, s.numberOf(key))
	}
	return officers
}

func (s *suspensionSearch) move() {
	switch roll := s.IntN(100); {
	case roll < 38:
		s.offer(s.signSuspend())
	case roll < 48:
		s.offer(s.signReinstate())
	case roll < 55 && len(s.late) > 0:
		at := s.IntN(len(s.late))
		signed := s.late[at]
		s.late = slices.Delete(s.late, at, at+1)
		s.submit(signed)
	case roll < 60 && len(s.given) > 0:
		s.retry(oneOfThese(s.Rand, s.given...))
	case roll < 67:
		const hour = 60 * 60 * 1000
		s.network.Now += oneOfThese[charter.Time](s.Rand, hour, 12*hour, 24*hour, 24*hour+1, -hour, -24*hour, -25*hour)
		s.tell("the time is %d", s.network.Now)
	case roll < 73:
		s.appointAnyone()
	case roll < 90:
		s.useAnOffice()
	case roll < 93:
		s.inviteAndEnrol()
	case roll < 96:
		s.trade()
	case roll < 98:
		s.home.Flush()
		s.home.Restart(s.home.Books)
	default:
		s.loseSomeAndRestore()
	}
}

func (s *suspensionSearch) signSuspend() *order.Signed {
	officer := s.anyone()
	return s.signedBy(oneOfThese(s.Rand, 1, 1, 1, 2, 2, 3), order.Suspend{Officer: s.officers[officer].Key(), After: s.model.times[officer]})
}

func (s *suspensionSearch) signReinstate() *order.Signed {
	officer := s.anyone()
	for tries := 3; tries > 0 && !s.model.suspended(officer); tries-- {
		officer = s.anyone()
	}
	body := order.Reinstate{Officer: s.officers[officer].Key(), Number: max(1, s.model.times[officer]) + oneOfThese[uint32](s.Rand, 0, 0, 0, 1)}
	for _, others := range []*order.Signed{s.signedBy(3, body), s.home.Sign(charter.Treasury, body, s.network.Trustees[0])} {
		s.expectTurnedAway(others)
	}
	return s.home.Sign(charter.Treasury, body, s.network.Trustees[:2]...)
}

func (s *suspensionSearch) offer(signed *order.Signed) {
	if s.IntN(5) == 0 {
		s.late = append(s.late, signed)
	} else {
		s.submit(signed)
	}
}

func (s *suspensionSearch) expectTurnedAway(signed *order.Signed) {
	s.met["turned away"] = true
	if receipt, _, err := s.home.Submit(signed); !errors.Is(err, ledger.ErrNotEntitled) {
		s.fail("%s by %v was not turned away: %s, %v", signed.Body.Kind(), s.signers(signed), receipt.Refusal.Code(), err)
	}
}

func (s *suspensionSearch) decide(signed *order.Signed) ledger.Receipt {
	receipt, replayed, err := s.home.Submit(signed)
	s.tell("%s %v by %v: %s %d", signed.Body.Kind(), signed.Body, s.signers(signed), receipt.Refusal.Code(), receipt.Number)
	if err != nil || replayed {
		s.fail("a new order was not decided: %v", err)
	}
	s.given, s.answers[signed] = append(s.given, signed), receipt
	return receipt
}

func (s *suspensionSearch) submit(signed *order.Signed) {
	var want ledger.Receipt
	switch body := signed.Body.(type) {
	case order.Suspend:
		if len(s.model.serving(s.signers(signed), registrarsPost|treasurersPost)) == 0 {
			s.expectTurnedAway(signed)
			return
		}
		want.Number, want.Refusal = s.model.suspend(s.numberOf(body.Officer), body.After, s.signers(signed), s.network.Now)
	case order.Reinstate:
		want.Refusal = s.model.reinstate(s.numberOf(body.Officer), body.Number)
	}
	got := s.decide(signed)
	if got.Refusal != want.Refusal || got.Number != want.Number {
		s.fail("the answer should be %s %d", want.Refusal.Code(), want.Number)
	}
	s.met[fmt.Sprint(signed.Body.Kind(), " ", got.Refusal.Code())] = true
	s.met["suspended again"] = s.met["suspended again"] || got.Number > 1
}

func (s *suspensionSearch) retry(signed *order.Signed) {
	if signers := s.signers(signed); len(signers) == 1 && s.model.suspended(signers[0]) {
		s.met["retry by the suspended"] = true
	}
	if receipt, replayed, err := s.home.Submit(signed); err != nil || !replayed || receipt != s.answers[signed] {
		s.fail("a retry of %+v got %+v, %v, and not %+v", signed.Body, receipt, err, s.answers[signed])
	}
}

// appointAnyone leaves the first three in their offices, and the region an operator. A key that has left an office never returns to it.
func (s *suspensionSearch) appointAnyone() {
	officer := 3 + s.IntN(len(s.officers)-3)
	held := s.model.posts[officer]
	switch {
	case held == 0 && !s.appointed[officer]:
		s.appoint(officer, oneOfThese(s.Rand, registrarsPost, treasurersPost, registrarsPost|treasurersPost, operatorsPost))
	case held == operatorsPost && slices.Contains(slices.Delete(slices.Clone(s.model.posts), officer, officer+1), operatorsPost):
		s.appoint(officer, 0)
	case s.IntN(2) == 0:
		s.appoint(officer, held&^oneOfThese(s.Rand, registrarsPost, treasurersPost))
	}
}

func (s *suspensionSearch) appoint(officer int, to post) {
	if s.model.posts[officer] == to {
		return
	}
	s.tell("officer %d is appointed to %03b", officer, to)
	s.model.appoint(officer, to)
	s.appointed[officer] = true
	entry := *s.network.Charter.Region(s.home.ID)
	for office, keys := range map[post]*[]charter.Key{registrarsPost: &entry.Registrars, treasurersPost: &entry.Treasurers, operatorsPost: &entry.Operators} {
		*keys = nil
		for officer, held := range s.model.posts {
			if held&office != 0 {
				*keys = append(*keys, s.officers[officer].Key())
			}
		}
	}
	s.home.Unload([][]byte{s.network.Amend(entry)})
}

// useAnOffice gives an order that needs some officers who serve, and must work if it has them.
func (s *suspensionSearch) useAnOffice() {
	var body order.Body
	needs, count, made := registrarsPost, 1, s.newKey()
	switch s.IntN(5) {
	case 0:
		body, needs = order.Pay{To: s.bo.Address(), Amount: 1}, treasurersPost
	case 1:
		body = order.Open{Members: []order.Member{{Key: made.Key(), Name: fmt.Sprint("member ", s.keysMade)}}}
	case 2:
		body, count = s.home.View.Replacing(order.Recover{Account: s.bo.Account, Key: made.Key()}), 2
	case 3:
		s.home.SetPaused(s.home.Pauses().Changes, len(s.model.serving(s.model.everyone(), operatorsPost)) > 0, nil)
		s.model.paused = s.home.Pauses().All
		return
	case 4:
		if s.model.reader {
			return
		}
		body, needs = order.AddKey{Key: made.Key(), ReadOnly: true}, treasurersPost
	}
	signed := s.signedBy(count+s.IntN(2), body)
	if len(s.model.serving(s.signers(signed), needs)) < count {
		s.expectTurnedAway(signed)
	} else if s.decide(signed).Refusal != ledger.Accepted {
		s.fail("officers who serve were refused")
	} else if body.Kind() == order.KindAddKey {
		s.reader, s.model.reader = made, true
	}
}

// inviteAndEnrol has some suspensions asked for between the two.
func (s *suspensionSearch) inviteAndEnrol() {
	registrars, invitation := s.model.serving(s.model.everyone(), registrarsPost), s.newKey()
	if len(registrars) == 0 {
		return
	}
	registrar := oneOfThese(s.Rand, registrars...)
	invite := order.Invite{Invitation: invitation.Key(), Name: fmt.Sprint("guest ", s.keysMade)}
	if s.decide(s.home.Sign(charter.Treasury, invite, s.officers[registrar])).Refusal != ledger.Accepted {
		s.fail("the invitation was refused")
	}
	s.submit(s.signedBy(2, order.Suspend{Officer: s.officers[registrar].Key(), After: s.model.times[registrar]}))
	enrol := s.home.Sign(charter.Treasury, order.Enrol{Key: s.newKey().Key()}, invitation).Order
	enrol.ID = order.EnrolID(invitation.Key())
	signed, err := enrol.Sign(invitation)
	if err != nil {
		s.fail("%v", err)
	}
	receipt, _, err := s.home.Submit(signed)
	if enrolled := err == nil && receipt.Refusal == ledger.Accepted; enrolled == s.model.suspended(registrar) {
		s.fail("on officer %d's invitation, enrolling got %s, %v", registrar, receipt.Refusal.Code(), err)
	}
	s.met["void invitation"] = s.met["void invitation"] || s.model.suspended(registrar)
}

// trade must go on, whoever is suspended.
func (s *suspensionSearch) trade() {
	before := s.bo.Balance()
	s.ada.Pay(s.bo, 1)
	s.cy.Pay(s.bo, 1)
	s.cy.Region.Sail(s.home)
	if s.bo.Balance() != before+2 {
		s.fail("a local payment and an import brought %d", s.bo.Balance()-before)
	}
}

// loseSomeAndRestore goes back to a backup, and then suspends behind the fence.
func (s *suspensionSearch) loseSomeAndRestore() {
	s.home.Flush()
	books, model, given := s.home.Books.Clone(), s.model.clone(), len(s.given)
	for range s.IntN(4) {
		s.submit(oneOfThese(s.Rand, s.signSuspend, s.signReinstate)())
	}
	s.tell("restore")
	s.model, s.given, s.late = model, s.given[:given], nil
	s.met["restored with one standing"] = s.met["restored with one standing"] || len(model.signedBy) > 0
	s.home.Restart(books)
	s.home.PutUpFence()
	s.home.NumberFence(s.Uint64())
	s.home.Unload([][]byte{s.network.NewGeneration(s.home.ID)})
	s.compare()
	if _, _, err := s.home.Submit(s.signReinstate()); !errors.Is(err, ledger.ErrFenced) {
		s.fail("behind the fence, a reinstatement got %v", err)
	}
	s.submit(s.signSuspend())
	s.home.AsTrustees(order.Reconcile{Fence: s.home.Fence().Number})
	s.home.MarkReconciled()
	s.network.Settle()
}

func (s *suspensionSearch) compare() {
	standing, signers := s.home.View.Suspensions().Standing, map[int]bool{}
	if len(standing) != len(s.model.signedBy) {
		s.fail("%d suspensions stand, and the model has %v", len(standing), s.model.signedBy)
	}
	for _, one := range standing {
		var by []int
		for _, key := range one.By {
			if by = append(by, s.numberOf(key)); signers[s.numberOf(key)] {
				s.fail("officer %d stands behind two suspensions", s.numberOf(key))
			}
			signers[s.numberOf(key)] = true
		}
		officer := s.numberOf(one.Officer)
		if slices.Sort(by); !slices.Equal(by, s.model.signedBy[officer]) || one.Number != s.model.times[officer] {
			s.fail("officer %d has suspension %d by %v, and the model has %v", officer, one.Number, by, s.model.signedBy)
		}
	}
	for officer, secret := range s.officers {
		if slices.Contains(s.home.Suspended(), secret.Key()) != s.model.suspended(officer) || s.home.View.TimesSuspended(secret.Key()) != s.model.times[officer] {
			s.fail("the ledger is wrong about officer %d", officer)
		}
		if s.home.Access(charter.Treasury, secret.Key()).MayRead && len(s.model.serving([]int{officer}, ^post(0))) == 0 {
			s.fail("officer %d does not serve, and reads the treasury", officer)
		}
	}
	if s.reader != nil && s.home.Access(charter.Treasury, s.reader.Key()).MayRead != s.model.reader {
		s.fail("the treasury's reader should be able to read: %v", s.model.reader)
	}
	if s.home.Pauses().All != s.model.paused {
		s.fail("the links should be paused: %v", s.model.paused)
	}
}
