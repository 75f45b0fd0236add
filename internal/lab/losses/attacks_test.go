package losses

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/ledger/ledgertest"
	"kestrelsound.coop/islandline/internal/recovery"
	"kestrelsound.coop/islandline/order"
)

// An attack is a story that is told by hand, since the trustees must judge it or somebody cheats on purpose.
type attack struct {
	*testing.T
	*world
	skerry, holm *ledgertest.Region
}

// stage tells an attack, and then demands an exact audit and sound books.
func stage(t *testing.T, regions int, tell func(a attack)) {
	t.Helper()
	w := newWorld(ledgertest.New(regions))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case wrong:
			t.Fatal(cause.clause, cause.detail)
		default:
			panic(cause)
		}
	}()
	tell(attack{t, w, w.region(home), w.region(holder)})
	w.judgeSupply()
	w.judgeBooks()
}

func (a attack) play(story string) {
	a.Helper()
	for move := range strings.FieldsSeq(story) {
		if !a.do(move) && move != "settle" {
			a.Fatalf("cannot %s", move)
		}
	}
}

func (a attack) treasury(id charter.RegionID) person {
	return person{charter.Address{Region: id}, a.Regions[id].Treasurer}
}

// has demands what somebody holds, less what they owe.
func (a attack) has(name string, want charter.Amount, accounts ...person) {
	a.Helper()
	if got := a.position(accounts...); got != want {
		a.Errorf("%s has %d, want %d", name, got, want)
	}
}

func (a attack) adaHas(want charter.Amount) {
	a.Helper()
	purses, _ := a.purses()
	a.has("Ada", want, append(purses, a.ada)...)
}

func (a attack) pay(from, to person, amount charter.Amount) {
	a.Helper()
	if !a.submit(a.sign(from, order.Pay{To: to.Address, Amount: amount})) {
		a.Fatalf("account %v cannot pay %d", from.Address, amount)
	}
	a.settle()
}

// forgeExport is the work of a thief of Skerry's keys.
func (a attack) forgeExport(export certificate.Export) {
	a.Helper()
	export.Made = a.Now
	if !a.forge(a.skerry, a.holm, certificate.Exports, export.AppendLeaf(nil)) {
		a.Fatal("Holm does not take the forgery")
	}
}

// answering gives one answer to the questions that it picks, and approves the rest.
func answering(answer recovery.Answer, picks func(recovery.Question) bool) policy {
	return func(q recovery.Question) recovery.Answer {
		if picks(q) {
			return answer
		}
		return recovery.Approve
	}
}

func approving(recovery.Question) recovery.Answer { return recovery.Approve }

var honouring = answering(recovery.Honour, func(q recovery.Question) bool { return q.Kind == recovery.ForgedPayment })

func TestAShopkeeperWhoWasPaidWithForgedMoneyCanBeHonoured(t *testing.T) {
	for name, since := range map[string]string{"saved": "", "spent": "bank"} {
		t.Run(name, func(t *testing.T) {
			stage(t, 2, func(a attack) {
				a.forgeExport(certificate.Export{Payer: a.ada.Account, Payee: a.cai.Account, Amount: 80})
				a.play(since + " runbook")
				a.has("before she is honoured, the shopkeeper", 100, a.cai, a.savings)
				for range 2 {
					a.runbook(honouring)
					a.has("the shopkeeper", 180, a.cai, a.savings)
					a.has("the treasury", 420, a.treasury(holder))
					a.adaHas(1000)
				}
				if debt, loss := a.debt(a.cai), a.judgeSupply(); debt != 0 || loss != 0 {
					a.Errorf("she owes %d, and the loss is %d", debt, loss)
				}
			})
		})
	}
	t.Run("through a made-up purse", func(t *testing.T) {
		stage(t, 2, func(a attack) {
			a.play("swap mint:own-purse")
			_, his := a.purses()
			a.pay(person{his[0].Address, a.thiefsKeys()[0]}, a.cai, 80)
			a.runbook(honouring)
			a.has("the shopkeeper, who is not paid again,", 180, a.cai)
			a.has("the thief", -80, his...)
			a.has("the treasury", 500, a.treasury(holder))
			a.adaHas(1000)
		})
	})
}

func TestATraderKeepsWhatHeWouldHaveKeptWithNoLoss(t *testing.T) {
	for story, keeps := range map[string]charter.Amount{
		"pay settle part settle":                          10,
		"pay settle part settle reopened:2 settle purse":  10,
		"pay settle reopened:2 settle purse part":         10,
		"pay settle whole settle purse":                   15,
		"pay settle whole settle reopened:2 settle purse": 15,
	} {
		t.Run(story, func(t *testing.T) {
			stage(t, 2, func(a attack) {
				a.play(abroad + " " + story)
				a.runbook(warily)
				a.has("the trader", 100+keeps, a.cai)
				a.adaHas(1000 - keeps)
			})
		})
	}
}

func TestFriendsWhoPayTwiceOnPurposeDrawNothingFromTheTreasury(t *testing.T) {
	stage(t, 2, func(a attack) {
		a.play("bank backup")
		passRound := func() {
			for sale := range byte(20) {
				a.submit(a.signSale(a.ada, sale+1, order.Pay{To: a.cai.Address, Amount: 100}))
				a.settle()
				a.pay(a.cai, a.ada, 100)
			}
		}
		passRound()
		a.play("reopened:2")
		a.holm.MarkReconciled() // Or he could not send the money back.
		passRound()

		if final, _ := a.rounds(approving); final {
			a.Error("the runbook ends, with 20 sales paid twice")
		}
		if open := a.draft(a.holm, a.confirmations(), approving).Open; len(open) != 20 || open[0].Kind != recovery.Shortfall {
			a.Errorf("the trustees are asked %+v", open)
		}
		a.runbook(answering(recovery.Waive, func(q recovery.Question) bool { return q.Kind == recovery.Shortfall }))
		a.has("the treasury", 500, a.treasury(holder))
		a.has("the trader", 0, a.cai)
		a.adaHas(1000)
	})
}

func TestADraftShowsWhoGainsByARingWithAForgottenLeg(t *testing.T) {
	stage(t, 2, func(a attack) {
		friend := a.mules[home-1]
		a.pay(a.ada, a.stalls[home-1], 900)
		a.play("backup")
		for range 20 {
			a.pay(a.ada, a.cai, 100)
			a.pay(a.cai, friend, 100)
			a.pay(friend, a.ada, 100)
		}
		a.play("restore:1")
		effects := recovery.Effects(a.draft(a.skerry, a.confirmations(), warily).Corrections, a.skerry.Books)
		want := []recovery.Effect{
			{Party: recovery.Party{Account: friend.Account}, Change: 2000},
			{Party: recovery.Party{Account: a.ada.Account}, Change: -2000, Debt: 1900},
		}
		if !slices.Equal(effects, want) {
			a.Errorf("the draft shows %+v", effects)
		}
		a.skerry.AsRegistrars(order.Freeze{Account: friend.Account, Frozen: true})
		a.runbook(warily)
		a.adaHas(-1900)
		a.has("her friend", 2000, friend)
		if a.spends(friend, friend.secret) {
			a.Error("her friend can make off with it")
		}
	})
}

func TestAForgedAdjustmentSteersNoCase(t *testing.T) {
	for name, accomplice := range map[string]charter.RegionID{"in the robbed region": 1, "in a third": 3} {
		t.Run(name, func(t *testing.T) {
			stage(t, 3, func(a attack) {
				trader, mule := a.stalls[holder-1], a.mules[accomplice-1]
				a.pay(a.ada, mule, 1)
				a.pay(mule, trader, 1)
				paid := charter.PaymentName{Source: accomplice, Mark: a.region(accomplice).View.ExportMark(holder, 0)}
				a.play("restart:3")
				a.forgeExport(certificate.Export{
					Payer: mule.Account, Payee: trader.Account, Amount: 1000, Purpose: certificate.Adjustment, Case: &charter.Case{Payment: paid},
				})
				for range 2 { // Nobody knows of the theft yet.
					a.bookRound(a.holm, warily)
				}
				a.has("before the cure, the trader", 1001, trader)

				a.runbook(warily)
				a.has("the trader", 1, trader)
				a.has("the accomplice", 0, mule)
				a.has("the cooperative", 1500, a.treasury(1), a.treasury(2), a.treasury(3))
			})
		})
	}
}

func TestAnAdjustmentFromAStrangerToThePaymentOpensNoCase(t *testing.T) {
	stage(t, 2, func(a attack) {
		trader := a.stalls[holder-1]
		a.pay(a.ada, trader, 1)
		paid := charter.PaymentName{Source: home, Mark: a.skerry.View.ExportMark(holder, 0)}
		a.play("restart:2")
		a.forgeExport(certificate.Export{
			Payer: a.mules[home-1].Account, Payee: trader.Account, Amount: 1000, Purpose: certificate.Adjustment, Case: &charter.Case{Payment: paid},
		})
		if draft := a.bookRound(a.holm, warily); len(draft.Adjustments)+len(draft.Open)+len(draft.Waiting) > 0 {
			a.Errorf("these are drafted: %+v, these asked: %+v, and these wait: %+v", draft.Adjustments, draft.Open, draft.Waiting)
		}
		a.runbook(warily)
		a.has("the trader", 1, trader)
	})
}

func TestTrusteesApproveOneUnprovedChargeAndWaiveAnother(t *testing.T) {
	stage(t, 2, func(a attack) {
		a.book(a.skerry, order.Issue{Number: 100, Amount: 1000})
		a.play("backup")
		a.pay(a.ada, a.cai, 30)
		a.forgeExport(certificate.Export{Payer: a.ada.Account, Payee: a.cai.Account, Amount: 1000})
		a.play("restore:1")
		if final, _ := a.rounds(warily); final {
			a.Error("the runbook ends, with two charges undecided")
		}
		a.adaHas(1000)

		answers := map[string]recovery.Answer{}
		for _, q := range a.draft(a.skerry, a.confirmations(), warily).Open {
			answers[q.Name] = map[charter.Amount]recovery.Answer{30: recovery.Approve, 1000: recovery.Waive}[q.Amount]
		}
		a.runbook(func(q recovery.Question) recovery.Answer { return answers[q.Name] })
		a.play("backup restore:2")
		a.runbook(warily) // The waiver is on record, so nothing is asked again.
		a.adaHas(970)
		a.has("the treasury", 500, a.treasury(home))
	})
}

func TestARobbedPeerCannotDisownAPaymentFromBeforeTheTheft(t *testing.T) {
	stage(t, 2, func(a attack) {
		const day = 24 * 60 * 60 * 1000
		a.pay(a.cai, a.ada, 50)
		a.Now += 400 * day
		a.fate(holder).robbedSince = a.Now
		a.Now += day
		a.pay(a.cai, a.ada, 9)
		a.play("cure:2")

		page, proofs, _ := a.holm.View.Confirm(a.Charter, ledger.Page{Peer: home, Outward: true})
		page.Entries = nil
		draft := a.draft(a.skerry, append(a.confirmations(), page.Seal(a.Quorum(holder, page), proofs)...), warily)
		if len(draft.Corrections) != 1 || draft.Corrections[0].Amount != 9 {
			a.Errorf("these are drafted unasked: %+v", draft.Corrections)
		}
		if len(draft.Open) != 1 || draft.Open[0].Amount != 50 || draft.Open[0].Kind != recovery.UnprovedCorrection {
			a.Errorf("the trustees are asked %+v", draft.Open)
		}
		a.runbook(warily)
		a.adaHas(1059)
	})
}

const paidTwice = abroad + " pay settle reopened:2 settle "

func TestASaleIsNotJudgedWhileOneOfItsPaymentsIsInQuestion(t *testing.T) {
	stage(t, 2, func(a attack) {
		a.play(paidTwice + "backup pay settle correct:2")
		a.goBack(a.skerry, a.fate(home).backup)
		a.play("cure:1") // It dates the theft too late, so the forgery is unproved.
		if draft := a.bookRound(a.holm, warily); len(draft.Open) != 1 || len(draft.Waiting) == 0 || len(draft.Adjustments) > 0 {
			a.Errorf("these are drafted: %+v, these asked: %+v, and these wait: %+v", draft.Adjustments, draft.Open, draft.Waiting)
		}
		a.runbook(approving)
		a.has("the trader", 115, a.cai)
		a.adaHas(985)
	})
}

func TestADuplicateThatTheTraderReturnedByHandCanBeWaived(t *testing.T) {
	stage(t, 2, func(a attack) {
		a.play(paidTwice + "purse")
		a.pay(a.cai, a.purse(), price)
		a.runbook(answering(recovery.Waive, func(q recovery.Question) bool { return q.Adjustment != nil }))
		a.play("backup reopened:1 runbook")
		a.has("the trader", 115, a.cai)
		a.adaHas(985)
	})
}

func TestARefundAfterAnAdjustmentStaysWithTheBuyer(t *testing.T) {
	for _, again := range []string{"pay", "purse"} {
		t.Run(again, func(t *testing.T) {
			stage(t, 2, func(a attack) {
				a.play(paidTwice + again + " settle runbook")
				a.has("the trader", 115, a.cai)
				refunds := 0
				for _, line := range a.holm.Books.Postings(a.cai.Account) {
					if line.Amount == price && a.submit(a.sign(a.cai, order.Refund{Posting: line.Seq, Amount: price})) {
						refunds++
					}
				}
				if refunds != 1 {
					a.Errorf("he could refund %d of the two payments", refunds)
				}
				a.play("settle runbook")
				a.has("after his refund, the trader", 100, a.cai)
				a.adaHas(1000)
			})
		})
	}
}

func TestAPursesDebtIsCollectedThoughItIsClosedOrFrozen(t *testing.T) {
	for _, how := range []string{"closed", "frozen"} {
		t.Run(how, func(t *testing.T) {
			stage(t, 2, func(a attack) {
				a.play(abroad + " spend:1 settle reopened:2 settle trust:2 home settle")
				if how == "closed" {
					a.holm.AsRegistrars(order.Close{Account: a.purse().Account})
				} else {
					a.play("freeze settle")
				}
				a.runbook(approving)
				a.has("her home account", 994, a.ada)
				a.has("her purse", 0, a.purse())
				a.has("the treasury", 500, a.treasury(holder))
				if purse := a.account(a.purse()); purse.Closed != (how == "closed") || purse.FrozenAtHome != (how == "frozen") {
					a.Errorf("her purse is now %+v", purse)
				}
			})
		})
	}
}

func TestARecallNeedNotWaitForAConfirmationThatNeverComes(t *testing.T) {
	stage(t, 2, func(a attack) {
		a.play("backup reopened:2 load settle ask settle")
		a.book(a.holm, order.Reconcile{Reconciled: []order.Pair{{Peer: home, Generation: 1}}})
		a.settle()
		a.has("her home account", 1000, a.ada)
	})
}

// meteredBooks count the bytes of the rows that are read.
type meteredBooks struct {
	*ledgertest.Books
	read int
}

func (m *meteredBooks) Get(t ledger.Table, key []byte) []byte {
	row := m.Books.Get(t, key)
	m.read += len(row)
	return row
}

func (m *meteredBooks) Scan(t ledger.Table, from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		m.Books.Scan(t, from, to)(func(key, row []byte) bool {
			m.read += len(row)
			return yield(key, row)
		})
	}
}

func TestRecallsReadNoMoreAfterAHundredThousandForgedTrips(t *testing.T) {
	readAfter := func(trips uint64) int {
		w := newWorld(ledgertest.New(2))
		w.swapDevice()
		word, holm := w.forgedWord("own-purse"), w.region(holder)
		var loads [][]byte
		for trip := range trips {
			loads = append(loads, w.loadBy(word, 1, 1_000_000+trip))
		}
		w.forge(w.region(home), holm, certificate.Exports, loads...)

		books := &meteredBooks{Books: holm.Books}
		holm.Ledger = must(ledger.Open(books, w.Founding, holder, books.Balances()))
		books.read = 0
		recall := certificate.Recall{Home: word.Home, Anchor: word.Anchor, Stamp: 1}.AppendLeaf(nil)
		taken := w.forge(w.region(home), holm, certificate.Controls, slices.Repeat([][]byte{recall}, 256)...)
		if _, his := w.purses(); !taken || w.position(his...) != charter.Amount(trips) {
			t.Fatalf("the purse has %d of %d loads, and the recalls were taken: %t", w.position(his...), trips, taken)
		}
		return books.read
	}
	if few, many := readAfter(100), readAfter(100_000); many > 2*few {
		t.Errorf("256 recalls read %d bytes, and only %d after a hundred trips", many, few)
	}
}

func TestAThiefsDebtNeverReachesHerHome(t *testing.T) {
	stage(t, 3, func(a attack) {
		a.play("swap set-out settle mint:own-purse backup rob:3 exports:2 restore:2 runbook")
		a.has("the thief's mule", forgedLoad, a.mules[2])
		a.adaHas(1000)
		a.play("set-out settle ask settle runbook")
		a.has("after her next trip, her home account", 1000, a.ada)
	})
}
