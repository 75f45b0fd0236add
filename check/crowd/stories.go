package crowd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// stories are what members do, each with how often in about a thousand.
var stories = []struct {
	weight int
	tell   func(*Visit)
}{
	{230, (*Visit).payAndLook},
	{40, (*Visit).payWithTheGoClient},
	{25, (*Visit).payWithoutAPass},
	{3, (*Visit).enrolTwice},
	{100, (*Visit).overspend},
	{150, (*Visit).look},
	{150, (*Visit).payAbroad},
	{40, (*Visit).payThroughEveryNode},
	{30, (*Visit).reuseAnID},
	{50, (*Visit).retryMuchLater},
	{12, (*Visit).sendBatch},
	{15, (*Visit).payroll},
	{15, (*Visit).refund},
	{25, (*Visit).payLate},
	{10, (*Visit).payNobody},
	{25, (*Visit).cheat},
	{8, (*Visit).lendAKey},
	{4, (*Visit).freeze},
	{30, (*Visit).travel},
	{25, (*Visit).liveOnAnAllowance},
	{6, (*Visit).carryACertificate},
}

func (v *Visit) anyStory() {
	total := 0
	for _, story := range stories {
		total += story.weight
	}
	draw := v.IntN(total)
	for _, story := range stories {
		if draw -= story.weight; draw < 0 {
			story.tell(v)
			return
		}
	}
}

func (v *Visit) rich() Member { return Pick(v.Rand, v.Town.Rich) }

// payee favours a town's merchants, and is never the payer.
func (v *Visit) payee(t *Town, payer Member) Member {
	for {
		if to := t.Rich[v.IntN(1+v.IntN(1+v.IntN(len(t.Rich))))]; to.Address != payer.Address {
			return to
		}
	}
}

// Payment returns a small payment to someone in a town, with a memo that no other has.
func (v *Visit) Payment(payer Member, to *Town) order.Pay {
	return order.Pay{To: v.payee(to, payer).Address, Amount: charter.Amount(1 + v.IntN(90)), Memo: fmt.Sprintf("sale %x", v.Uint32())}
}

// elsewhere returns another living region, or false if there is none.
func (v *Visit) elsewhere() (*rig.Region, bool) {
	others := slices.DeleteFunc(v.network.Regions(), func(r *rig.Region) bool { return r.ID == v.Region.ID })
	if len(others) == 0 {
		return nil, false
	}
	return Pick(v.Rand, others), true
}

func (v *Visit) dawdle(most time.Duration) { time.Sleep(time.Duration(v.Int64N(int64(most)))) }

func in(d time.Duration) charter.Time { return charter.TimeOf(time.Now().Add(d)) }

// payAndLook reads its own write at once, through any node.
func (v *Visit) payAndLook() {
	payer := v.rich()
	s := v.Sign(payer, v.Payment(payer, v.Town))
	v.Send(s)
	switch v.IntN(4) {
	case 0:
		v.ReadSummary(payer, v.AnyMachine())
	case 1:
		v.readNewest(payer)
	case 2:
		v.lookUp(payer, s.ID)
	}
}

func (v *Visit) payWithoutAPass() {
	payer := v.rich()
	pay := v.Payment(payer, v.Town)
	if v.IntN(4) == 0 {
		pay.Amount = charter.MaxAmount // A refusal has a receipt too.
	}
	s := v.Sign(payer, pay)
	s.payer = nil
	s.entry.NoPass = true
	v.Send(s)
}

// payWithTheGoClient records a whole call, with whatever attempts the client makes, as one attempt at node 0.
func (v *Visit) payWithTheGoClient() {
	living := func() bool { return v.network.Region(v.Region.ID) == v.Region }
	if !living() {
		return
	}
	payer := v.rich()
	s := v.Sign(payer, v.Payment(payer, v.Town))
	ctx, cancel := context.WithTimeout(context.Background(), Pick(v.Rand, []time.Duration{20 * time.Millisecond, time.Second, Patience}))
	defer cancel()
	call := record.Call{Span: record.Span{Start: v.record.Now()}, Ledger: v.Region.Ledger}
	receipt, err := v.goClient().As(payer.Secret).Submit(ctx, s.Signed)
	call.End = v.record.Now()
	problem, _ := errors.AsType[*client.Problem](err)
	if !living() { // Spares may have answered.
		problem = &client.Problem{Answer: client.Unknown}
	}
	v.note(s, record.Attempt{Call: call}, client.Verdict{Receipt: receipt, Problem: problem})
}

// goClient returns the one that members share while the charter stays as it is.
func (v *Visit) goClient() *client.Client {
	config := client.Config{Charter: v.network.Charter(), Region: v.Region.ID}
	shared, ok := v.Town.clients.Load(config.Charter)
	if !ok {
		fresh, _ := client.New(config) // The charter has the region.
		shared, _ = v.Town.clients.LoadOrStore(config.Charter, fresh)
	}
	return shared.(*client.Client)
}

// Newcomer is the name of each account that the crowd opens by an invitation.
const Newcomer = "a newcomer"

// enrolTwice races two newcomers for one invitation, and has a lone registrar try to take an account.
func (v *Visit) enrolTwice() {
	invitation := charter.NewSecret()
	if v.Send(v.Sign(v.registrar(), order.Invite{Invitation: invitation.Key(), Name: Newcomer})).Answer != record.Applied {
		return
	}
	var opened atomic.Int64
	enrol := func(v *Visit) {
		s := v.SignAs(v.Town.Treasury.Address, order.EnrolID(invitation.Key()), 0, order.Enrol{Key: charter.NewSecret().Key()}, invitation)
		if v.Send(s).Answer == record.Applied {
			opened.Add(1)
		}
	}
	if v.atOnce(enrol, enrol); opened.Load() > 0 {
		v.record.Expect(promise.Officers, opened.Load() == 1, "one invitation opened %d accounts", opened.Load())
	}
	v.Send(v.Sign(v.registrar(), order.Recover{Account: v.rich().Address.Account, Key: invitation.Key()}).flawed(record.LoneRegistrar))
}

func (v *Visit) look() {
	member := v.payee(v.Town, Member{})
	if v.IntN(3) == 0 {
		v.readNewest(member)
	} else {
		v.ReadSummary(member, v.AnyMachine())
	}
}

// overspend has one of the poor race two payments that together it can seldom afford, one of them abroad.
func (v *Visit) overspend() {
	i := v.IntN(len(v.Town.Poor))
	payer, neighbour := v.Town.Poor[i], v.Town.Poor[(i+1)%len(v.Town.Poor)]
	away := v.Town
	if r, ok := v.elsewhere(); ok {
		away = v.Towns[r.ID]
	}
	v.atOnce(
		func(v *Visit) {
			v.Send(v.Sign(payer, order.Pay{To: neighbour.Address, Amount: charter.Amount(20 + v.IntN(120))}))
		},
		func(v *Visit) { v.Send(v.Sign(payer, v.Payment(payer, away))) },
		func(v *Visit) {
			v.Send(v.Sign(v.rich(), order.Pay{To: payer.Address, Amount: charter.Amount(1 + v.IntN(50))}))
		},
	)
}

func (v *Visit) payAbroad() {
	r, ok := v.elsewhere()
	if !ok {
		return
	}
	payer := v.rich()
	pay := v.Payment(payer, v.Towns[r.ID])
	if v.IntN(5) == 0 {
		pay.DeliverBy = in(time.Duration(v.IntN(3000)) * time.Millisecond)
	}
	answer := v.Send(v.Sign(payer, pay))
	if answer.Answer != record.Applied || answer.Receipt.Export == nil {
		return
	}
	id := *answer.Receipt.Export
	if v.IntN(3) == 0 {
		v.dawdle(Pick(v.Rand, []time.Duration{time.Millisecond, 200 * time.Millisecond, time.Second}))
		v.Send(v.Sign(payer, order.Cancel{Destination: id.Destination, Index: id.Index}))
		v.dawdle(500 * time.Millisecond)
		v.ReadSummary(payer, v.AnyMachine())
		v.ReadExport(payer, id)
	}
}

func (v *Visit) payThroughEveryNode() {
	payer := v.rich()
	s := v.Sign(payer, v.Payment(payer, v.Town))
	var errands []func(*Visit)
	for _, m := range v.Region.Machines() {
		errands = append(errands, func(v *Visit) { v.Once(s, m, Patience) })
	}
	v.atOnce(errands...)
}

func (v *Visit) reuseAnID() {
	payer, id := v.rich(), order.NewID()
	pay := func(v *Visit) { v.Send(v.SignAs(payer.Address, id, 0, v.Payment(payer, v.Town), payer.Secret)) }
	v.atOnce(pay, pay)
}

func (v *Visit) retryMuchLater() {
	v.mu.Lock()
	s := Pick(v.Rand, v.decided)
	v.mu.Unlock()
	if s.Region == v.Region.ID && v.onlyKey(s) {
		v.Send(s)
	}
}

// onlyKey reports whether an order was signed with its account's lasting key. A retry by a key that
// has since been revoked is rightly shown no balance.
func (v *Visit) onlyKey(s *Sent) bool {
	i := slices.IndexFunc(v.Town.Rich, func(m Member) bool { return m.Address.Account == s.Account })
	return i < 0 || v.Town.Rich[i].Secret.Key() == s.Signers[0].Key
}

// sendBatch mixes good orders with repeats, overdrafts and forgeries, and then retries some alone.
func (v *Visit) sendBatch() {
	var orders []*Sent
	for range 2 + v.IntN(1+v.IntN(200)) {
		payer := v.rich()
		switch r, abroad := v.elsewhere(); v.IntN(12) {
		case 0:
			orders = append(orders, v.forge(payer, order.NewID(), v.Payment(payer, v.Town)))
		case 1:
			payer = Pick(v.Rand, v.Town.Poor)
			orders = append(orders, v.Sign(payer, v.Payment(payer, v.Town)))
		case 2:
			s := v.Sign(payer, v.Payment(payer, v.Town))
			orders = append(orders, s, s)
		case 3, 4:
			if abroad {
				orders = append(orders, v.Sign(payer, v.Payment(payer, v.Towns[r.ID])))
			}
		default:
			orders = append(orders, v.Sign(payer, v.Payment(payer, v.Town)))
		}
	}
	if len(orders) == 0 {
		return
	}
	answers := v.Batch(orders, v.AnyMachine(), Pick(v.Rand, []time.Duration{300 * time.Millisecond, Patience}))
	if !answers[0].Decided() && v.IntN(3) > 0 {
		v.Batch(orders, v.AnyMachine(), Patience)
	}
	v.Send(Pick(v.Rand, orders))
}

// payroll is sometimes more than its payer has, and sometimes names nobody.
func (v *Visit) payroll() {
	payer := Pick(v.Rand, Pick(v.Rand, [][]Member{v.Town.Rich, v.Town.Poor}))
	var payroll order.PayMany
	for range 2 + v.IntN(8) {
		payroll.Shares = append(payroll.Shares, order.Share{To: v.payee(v.Town, payer).Address.Account, Amount: charter.Amount(1 + v.IntN(30)), Memo: "wages"})
	}
	if v.IntN(6) == 0 {
		payroll.Shares[len(payroll.Shares)-1].To = nobody
	}
	v.Send(v.Sign(payer, payroll))
}

// refund races two refunds of more than half of one payment.
func (v *Visit) refund() {
	merchant := v.payee(v.Town, Member{})
	for _, line := range v.readNewest(merchant) {
		if line.Kind == client.KindReceived {
			if v.network.Charter().NetworkLevel() < charter.Floor {
				line.Time = 0 // Its nodes may be unable to read a refund that is dated.
			}
			refund := func(v *Visit) {
				v.Send(v.Sign(merchant, order.Refund{Posting: line.Seq, Amount: line.Amount/2 + 1, Received: line.Time}))
			}
			v.atOnce(refund, refund)
			return
		}
	}
}

func (v *Visit) payLate() {
	payer := v.rich()
	notAfter := in(Pick(v.Rand, []time.Duration{-time.Hour, 0, 5 * time.Millisecond, 50 * time.Millisecond, time.Second}))
	v.Send(v.SignAs(payer.Address, order.NewID(), notAfter, v.Payment(payer, v.Town), payer.Secret))
}

// nobody is an account that no scenario opens.
const nobody charter.AccountID = 9_000_000

func (v *Visit) payNobody() {
	to := Pick(v.Rand, v.network.Regions()).ID
	payee := Pick(v.Rand, []charter.Address{{Region: to, Account: nobody}, v.Towns[to].Closed.Address})
	v.Send(v.Sign(v.rich(), order.Pay{To: payee, Amount: 7}))
}

func (v *Visit) forge(victim Member, id order.ID, body order.Body) *Sent {
	signed, _ := v.draft(victim.Address, id, 0, body).With(order.Signer{Key: victim.Secret.Key(), Signature: victim.Secret.Sign([]byte("something else"))})
	return v.enter(signed, record.Forged)
}

// cheat tries to spend, read or issue without the right. The victim then uses the cheat's id.
func (v *Visit) cheat() {
	victim, id := v.rich(), order.NewID()
	thief := Pick(v.Rand, []*charter.Secret{Pick(v.Rand, v.Town.Poor).Secret, v.Region.Operator})
	switch v.IntN(4) {
	case 0:
		v.Send(v.forge(victim, id, v.Payment(victim, v.Town)))
	case 1:
		v.Send(v.SignAs(victim.Address, id, 0, v.Payment(victim, v.Town), thief).flawed(record.Stranger))
	case 2:
		v.read(Member{victim.Address, thief}, v.AnyMachine(), "", func(reply rig.Reply, r *record.Read) bool {
			r.Snooping = true
			return reply.Problem == nil
		})
	case 3:
		issue := order.Issue{Number: 2 + v.Uint64N(1e6), Amount: 1000}
		v.Send(v.SignAs(v.Town.Treasury.Address, order.NewID(), 0, issue, Pick(v.Rand, v.network.Trustees)).flawed(record.LoneTrustee))
	}
	v.Send(v.SignAs(victim.Address, id, 0, v.Payment(victim, v.Town), victim.Secret))
}

// lendAKey adds a key, and races payments with it against its revocation.
func (v *Visit) lendAKey() {
	owner, secret, readOnly := v.rich(), charter.NewSecret(), v.IntN(4) == 0
	spend := func(v *Visit) {
		v.dawdle(20 * time.Millisecond)
		s := v.Sign(Member{owner.Address, secret}, v.Payment(owner, v.Town))
		if readOnly {
			s.flawed(record.ReadOnly)
		}
		v.Once(s, v.AnyMachine(), Patience)
	}
	if v.Send(v.Sign(owner, order.AddKey{Key: secret.Key(), ReadOnly: readOnly})).Answer != record.Applied {
		return
	}
	v.atOnce(spend, spend, spend, func(v *Visit) {
		v.Send(v.Sign(owner, order.RevokeKey{Key: secret.Key()}))
		spend(v)
	})
}

// freeze races payments against a freeze and a thaw.
func (v *Visit) freeze() {
	if !v.Town.freezing.TryLock() {
		return
	}
	defer v.Town.freezing.Unlock()
	suspect := Pick(v.Rand, v.Town.Suspects)
	spend := func(v *Visit) { v.Send(v.Sign(suspect, v.Payment(suspect, v.Town))) }
	freeze := v.Sign(v.registrar(), order.Freeze{Account: suspect.Address.Account, Frozen: true})
	v.atOnce(spend, spend, func(v *Visit) { v.Send(freeze) })
	spend(v)
	v.Send(v.Sign(v.registrar(), order.Freeze{Account: suspect.Address.Account, Replaces: freeze.Digest()}))
}

// purse finds a member's purse in the region that is being visited.
func (v *Visit) purse(owner Member, m *rig.Machine) (purse Member, found, answered bool) {
	c := v.network.Charter()
	var accounts client.Accounts
	reply := m.Ask(Patience, rig.Request{Path: "/v1/accounts?home=" + c.FormatAddress(owner.Address), As: owner.Secret})
	if !reply.Into(&accounts) || len(accounts.Addresses) == 0 {
		return Member{}, false, reply.Problem == nil || client.Declined(reply.Problem)
	}
	address, err := c.ParseAddress(accounts.Addresses[0])
	v.Town.visitors.Store(Member{address, owner.Secret}, true)
	return Member{address, owner.Secret}, err == nil, true
}

// SendTravellers gives each of a town's travellers a purse in another region.
func (v *Visit) SendTravellers(to *rig.Region) {
	for _, owner := range v.Town.Travellers {
		v.Must(v.Sign(owner, order.LoadPurse{Region: to.ID, Amount: 200}))
	}
	away := v.Visit(to)
	for _, owner := range v.Town.Travellers {
		if !rig.Within(time.Minute, func() bool { _, found, _ := away.purse(owner, away.AnyMachine()); return found }) {
			rig.Fail("a purse never arrived")
		}
	}
}

// travel loads a purse, spends it, or sends it home from either end while it is being spent.
func (v *Visit) travel() {
	r, ok := v.elsewhere()
	if !ok {
		return
	}
	owner, away := Pick(v.Rand, v.Town.Travellers), v.Visit(r)
	switch v.IntN(8) {
	case 0, 1, 2:
		v.Send(v.Sign(owner, order.LoadPurse{Region: r.ID, Amount: charter.Amount(50 + v.IntN(200))}))
	case 3:
		v.Send(v.Sign(owner, order.SendHome{Region: r.ID}))
	}
	purse, found, _ := away.purse(owner, away.AnyMachine())
	if !found {
		return
	}
	away.atOnce(func(away *Visit) {
		away.Send(away.Sign(purse, away.Payment(purse, Pick(away.Rand, []*Town{away.Town, away.Town, v.Town}))))
		away.ReadSummary(purse, away.AnyMachine())
	}, func(away *Visit) {
		if away.IntN(8) == 0 {
			away.Send(away.Sign(purse, order.SendHome{Region: r.ID}))
		}
	})
}

// liveOnAnAllowance gives a ward its one allowance in a region, and from then on spends it there.
func (v *Visit) liveOnAnAllowance() {
	r, ok := v.elsewhere()
	if !ok {
		return
	}
	ward, away := Pick(v.Rand, v.Town.Wards), v.Visit(r)
	if _, given := v.Town.allowance.LoadOrStore([2]any{ward.Address, r.ID}, true); !given {
		v.Send(v.Sign(ward, order.Standing{Region: r.ID, Low: 60, High: 150, Cap: charter.Amount(200 + v.IntN(900))}))
	} else if purse, found, _ := away.purse(ward, away.AnyMachine()); found {
		away.Send(away.Sign(purse, away.Payment(purse, away.Town)))
	}
}

// Certificate fetches the proof of an export, or returns nil.
func (v *Visit) Certificate(payer Member, id client.ExportID) []byte {
	return v.proof(payer, id, false)
}

func (v *Visit) proof(payer Member, id client.ExportID, refusal bool) []byte {
	path := fmt.Sprintf("%s/exports/%v/%s", v.path(payer), id, map[bool]string{false: "certificate", true: "refusal"}[refusal])
	reply := v.AnyMachine().Ask(Patience, rig.Request{Path: path, As: payer.Secret})
	if reply.Problem != nil {
		return nil
	}
	record.Add(v.record, &v.record.Proofs, &record.Proof{Export: id, Refusal: refusal, Bytes: reply.Body})
	return reply.Body
}

// HandIn gives a certificate to any of the region's machines, and returns how many exports it says that it credited.
func (v *Visit) HandIn(certificate []byte) (imported uint64, answered bool) {
	var delivery client.Delivery
	reply := v.AnyMachine().Ask(Patience, rig.Request{Path: "/v1/certificates", Body: certificate})
	reply.Into(&delivery)
	return delivery.Imported, reply.Problem == nil || client.Declined(reply.Problem)
}

// carryACertificate races a member's own hand against the couriers and a cancel. An altered
// copy goes first, and the true one is also taken to the wrong region.
func (v *Visit) carryACertificate() {
	r, ok := v.elsewhere()
	if !ok {
		return
	}
	payer, away := v.rich(), v.Visit(r)
	answer := v.Send(v.Sign(payer, v.Payment(payer, away.Town)))
	if answer.Answer != record.Applied || answer.Receipt.Export == nil {
		return
	}
	id := *answer.Receipt.Export
	certificate := v.Certificate(payer, id)
	if certificate == nil {
		return
	}
	altered := slices.Clone(certificate)
	altered[v.IntN(len(altered))] ^= 1 << v.IntN(8)
	if imported, answered := away.HandIn(altered); answered {
		v.record.Expect(promise.Verified, imported == 0, "an altered certificate of %v credited %d exports", id, imported)
	}
	if wrong, _ := away.elsewhere(); wrong != nil {
		if imported, answered := v.Visit(wrong).HandIn(certificate); answered {
			v.record.Expect(promise.CreditedOnce, imported == 0, "the certificate of %v credited %d exports in %s", id, imported, wrong.Name)
		}
	}
	handIn := func(v *Visit) {
		if imported, _ := v.Visit(r).HandIn(certificate); imported > 0 {
			v.record.Expect(promise.AnyCourier, true, "export %v was credited from a member's hand", id)
		}
	}
	v.atOnce(handIn, handIn, func(v *Visit) { v.Send(v.Sign(payer, order.Cancel{Destination: id.Destination, Index: id.Index})) })
}
