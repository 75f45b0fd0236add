package losses

import (
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/order"
)

// A confirmedOrder is given just before its region burns.
type confirmedOrder struct {
	name  string
	kind  order.Kind
	ready func(*scene)
	sign  func(*scene) *order.Signed
	// holds reports whether its effect can be observed. If it is nil, the order's id must be remembered.
	holds func(*scene) bool
	// forgettable says why a fire may undo it, though it was confirmed without the follower.
	forgettable string
}

const (
	localPayment  = "no payment waits for the follower"
	unsentPayment = "no payment waits for the follower, and its export does, so nobody abroad has seen it"
	onlyGives     = "it takes no right away, so nobody is safer for it"
)

var confirmedOrders = []confirmedOrder{
	{name: "pay", kind: order.KindPay, forgettable: localPayment,
		sign: byAda(func(s *scene) order.Body { return order.Pay{To: s.landlord().Address, Amount: snack} })},
	{name: "pay-abroad", kind: order.KindPay, forgettable: unsentPayment,
		sign: byAda(func(s *scene) order.Body { return order.Pay{To: s.cai.Address, Amount: snack} })},
	{name: "pay-many", kind: order.KindPayMany, forgettable: localPayment,
		sign: byAda(func(s *scene) order.Body {
			return order.PayMany{Shares: []order.Share{{To: s.landlord().Account, Amount: snack}}}
		})},
	{name: "pay-run", kind: order.KindPayRun, forgettable: unsentPayment, sign: byAda((*scene).runAbroad)},
	{name: "refund", kind: order.KindRefund, forgettable: unsentPayment, ready: (*scene).caiPaysAda, sign: byAda((*scene).refundToCai)},
	{name: "collect", kind: order.KindCollect, forgettable: localPayment, ready: func(s *scene) { s.giveRent(s.kept) },
		sign: func(s *scene) *order.Signed {
			return s.sign(s.landlord(), order.Collect{Name: "rent", Period: order.Year.At(s.Now), Rows: []order.Charge{{From: s.ada.Account, Amount: 1}}})
		}},
	{name: "load-purse", kind: order.KindLoadPurse, forgettable: unsentPayment, sign: byAda(just(order.LoadPurse{Region: holder, Amount: laterLoad}))},
	{name: "cancel", kind: order.KindCancel, ready: (*scene).holdAPayment,
		sign: byAda(func(s *scene) order.Body {
			return order.Cancel{Destination: holder, Index: slices.Collect(s.region(home).View.Pending(s.ada.Account))[0].Index}
		}),
		holds: func(s *scene) bool { return s.balance(s.ada) == adasFunds-firstLoad }},

	{name: "add-key", kind: order.KindAddKey, forgettable: onlyGives,
		sign: byAda(func(s *scene) order.Body { return order.AddKey{Key: s.Secret("added").Key()} }),
		holds: func(s *scene) bool {
			return s.paysAtHome(s.Secret("added"), snack) && s.paysAtPurse(s.Secret("added"), snack)
		}},
	{name: "revoke-key", kind: order.KindRevokeKey, sign: byAda(revokingLost), holds: (*scene).lostKeyIsStopped},
	{name: "revoke-key-at-the-purse", kind: order.KindRevokeKey, sign: byPurse(revokingLost), holds: (*scene).lostKeyIsStopped},
	{name: "confine-key", kind: order.KindConfineKey,
		sign: func(s *scene) *order.Signed {
			return s.sign(person{s.ada.Address, s.lost}, order.ConfineKey{Key: s.lost.Key()})
		},
		holds: func(s *scene) bool {
			return !s.gives(s.ada.Address, order.AddKey{Key: s.Secret("added").Key()}, s.lost)
		}},
	{name: "recall", kind: order.KindSendHome, sign: byAda(just(order.SendHome{Region: holder})), holds: (*scene).purseIsHome},
	{name: "recall-with-an-allowance", kind: order.KindSendHome, ready: (*scene).keepTopped, sign: byAda(just(order.SendHome{Region: holder})), holds: (*scene).drawsNothing},
	{name: "send-home", kind: order.KindSendHome, sign: byPurse(just(order.SendHome{Region: holder})), holds: (*scene).purseIsHome},
	{name: "send-home-with-an-allowance", kind: order.KindSendHome, ready: (*scene).keepTopped, sign: byPurse(just(order.SendHome{Region: holder})), holds: (*scene).drawsNothing},
	{name: "smaller-allowance", kind: order.KindStanding, ready: (*scene).keepTopped,
		sign: byAda(just(order.Standing{Region: holder, Cap: 1, Low: 1, High: 1})), holds: (*scene).drawsNothing},
	{name: "end-standing", kind: order.KindEndStanding, ready: (*scene).keepTopped, sign: byAda(just(order.EndStanding{Region: holder})), holds: (*scene).drawsNothing},
	{name: "lower-limit", kind: order.KindSetLimit, sign: byAda(just(order.SetLimit{Daily: lowLimit})), holds: (*scene).isLimited},
	{name: "lift-limit", kind: order.KindSetLimit, forgettable: onlyGives, ready: (*scene).limitHer, sign: byAda(just(order.SetLimit{})),
		holds: func(s *scene) bool { return !s.isLimited() }},
	{name: "mandate-for-another-interval", kind: order.KindGiveMandate, ready: func(s *scene) { s.giveRent(s.kept) },
		sign: byAda(func(s *scene) order.Body {
			return order.GiveMandate{Payee: s.landlord().Account, Name: "rent", Cap: 1, Every: order.Day}
		}),
		holds: func(s *scene) bool { return !s.collect("rent") }},
	{name: "end-mandate", kind: order.KindEndMandate, ready: func(s *scene) { s.giveRent(s.kept) },
		sign:  byAda(func(s *scene) order.Body { return order.EndMandate{Payee: s.landlord().Account, Name: "rent"} }),
		holds: func(s *scene) bool { return !s.collect("rent") }},

	{name: "propose", kind: order.KindPropose, forgettable: "a proposal lapses at a restore", sign: func(s *scene) *order.Signed {
		return s.signProposal(s.Regions[home].Treasurer)
	}},
	{name: "open", kind: order.KindOpen, forgettable: onlyGives, sign: byRegistrars(func(s *scene) order.Body {
		return order.Open{Members: []order.Member{{Key: s.Secret("newcomer").Key(), Name: "eve"}}}
	})},
	{name: "invite", kind: order.KindInvite, forgettable: onlyGives, sign: byRegistrars(inviting), holds: (*scene).enrol},
	{name: "enrol", kind: order.KindEnrol, forgettable: "the account is forgotten with it, and she can enrol again", ready: (*scene).invite, sign: (*scene).signEnrolment},
	{name: "withdraw", kind: order.KindWithdraw, ready: (*scene).invite,
		sign:  byRegistrars(func(s *scene) order.Body { return order.Withdraw{Invitation: s.Secret("invitation").Key()} }),
		holds: func(s *scene) bool { return !s.enrol() }},
	{name: "recover", kind: order.KindRecover, holds: (*scene).lostKeyIsStopped,
		sign: byRegistrars(func(s *scene) order.Body { return order.Recover{Account: s.ada.Account, Key: s.Secret("heir").Key()} })},
	{name: "freeze", kind: order.KindFreeze, sign: byRegistrars(freezing(true)),
		holds: func(s *scene) bool { return !s.paysAtHome(s.kept, snack) && !s.paysAtPurse(s.kept, snack) }},
	{name: "thaw", kind: order.KindFreeze, forgettable: onlyGives, sign: byRegistrars(freezing(false)),
		ready: func(s *scene) { s.submit(byRegistrars(freezing(true))(s)) },
		holds: func(s *scene) bool { return s.paysAtHome(s.kept, snack) && s.paysAtPurse(s.kept, snack) }},
	{name: "close", kind: order.KindClose,
		sign:  byRegistrars(func(s *scene) order.Body { return order.Close{Account: s.stalls[home-1].Account} }),
		holds: func(s *scene) bool { return !s.paysAtHome(s.kept, snack) }},
	{name: "raise-budget", kind: order.KindSetBudget, forgettable: onlyGives, sign: byRegistrars(budgeting(2))},
	{name: "put-budget-back", kind: order.KindSetBudget, sign: byRegistrars(budgeting(1)),
		ready: func(s *scene) { s.submit(byRegistrars(budgeting(2))(s)) },
		holds: func(s *scene) bool { return s.region(home).Budget(s.ada.Account) == 1 }},
	{name: "grant-limit", kind: order.KindGrantLimit, holds: (*scene).isLimited,
		sign: byRegistrars(func(s *scene) order.Body { return order.GrantLimit{Account: s.ada.Account, Daily: lowLimit} })},
	{name: "file-cards", kind: order.KindFileCards, forgettable: onlyGives, sign: byRegistrars(func(s *scene) order.Body {
		return order.FileCards{Cards: []order.Card{{Account: s.ada.Account, Number: "7"}}}
	})},
	{name: "note", kind: order.KindNote, forgettable: onlyGives, sign: byRegistrars(just(order.Note{Errand: order.Search, Text: "ada"}))},
	{name: "withdraw-a-hand-over", kind: order.KindNote,
		ready: func(s *scene) { s.maker = s.Regions[home].Registrars[0]; s.beginHandover(s.maker) },
		sign:  byRegistrars(func(s *scene) order.Body { return order.Withdrawal(s.ada.Account) }),
		holds: func(s *scene) bool { return !s.countersigned(s.secondRegistrar()) }},
	{name: "letter-in-place-of-another", kind: order.KindLetters, ready: (*scene).printFirstLetter,
		sign: byRegistrars(func(s *scene) order.Body {
			return order.Letters{Letters: []order.Letter{{Account: s.subject, Number: 2, Key: s.Secret("second letter").Key()}}}
		}),
		holds: func(s *scene) bool { return !s.officially(s.claim(), s.secondRegistrar()) }},
	{name: "claim", kind: order.KindClaim, forgettable: onlyGives, ready: (*scene).printFirstLetter, sign: byRegistrars((*scene).claim)},
	{name: "suspend", kind: order.KindSuspend, sign: byRegistrars(suspendingOperator),
		holds: func(s *scene) bool { return len(s.region(home).Suspended()) == 1 }},

	{name: "reinstate", kind: order.KindReinstate, forgettable: onlyGives,
		ready: func(s *scene) { s.submit(byRegistrars(suspendingOperator)(s)) },
		sign:  byTrustees(func(s *scene) order.Body { return order.Reinstate{Officer: s.Regions[home].Operator.Key(), Number: 1} })},
	{name: "issue", kind: order.KindIssue, forgettable: onlyGives, sign: byTrustees(just(order.Issue{Number: 100, Amount: snack}))},
	{name: "set-cap", kind: order.KindSetCap, forgettable: "the trustees state every cap again when they lift the fence",
		sign: byTrustees(just(order.SetCap{Source: holder, Cap: adasFunds}))},
	{name: "reconcile", kind: order.KindReconcile, forgettable: "the recovery drafts again whatever the books lack",
		sign: byTrustees(func(s *scene) order.Body { return s.region(home).Reconciled() })},
}

func just(body order.Body) func(*scene) order.Body { return func(*scene) order.Body { return body } }

func byAda(body func(*scene) order.Body) func(*scene) *order.Signed {
	return func(s *scene) *order.Signed { return s.sign(s.ada, body(s)) }
}

func byPurse(body func(*scene) order.Body) func(*scene) *order.Signed {
	return func(s *scene) *order.Signed { return s.sign(person{s.purseAddress(), s.kept}, body(s)) }
}

func byRegistrars(body func(*scene) order.Body) func(*scene) *order.Signed {
	return func(s *scene) *order.Signed {
		return s.signSeen(charter.Treasury, body(s), s.Regions[home].Registrars...)
	}
}

func byTrustees(body func(*scene) order.Body) func(*scene) *order.Signed {
	return func(s *scene) *order.Signed { return s.signSeen(charter.Treasury, body(s), s.Trustees[:2]...) }
}

func revokingLost(s *scene) order.Body { return order.RevokeKey{Key: s.lost.Key()} }

func freezing(frozen bool) func(*scene) order.Body {
	return func(s *scene) order.Body { return order.Freeze{Account: s.ada.Account, Frozen: frozen} }
}

func budgeting(times uint16) func(*scene) order.Body {
	return func(s *scene) order.Body { return order.SetBudget{Account: s.ada.Account, Times: times} }
}

func (s *scene) runAbroad() order.Body {
	return order.PayRun{Run: "wages", Rows: []order.RunRow{{To: s.cai.Address, Amount: snack}}}
}

func (s *scene) caiPaysAda() {
	s.does(s.cai.Address, order.Pay{To: s.ada.Address, Amount: price}, s.cai.secret)
	s.settle()
}

func (s *scene) refundToCai() order.Body {
	lines := s.region(home).Books.Postings(s.ada.Account)
	return order.Refund{Posting: lines[len(lines)-1].Seq, Amount: partRefund}
}

func (s *scene) keepTopped() { s.allowTopUps(s.kept); s.settle() }

func (s *scene) invite() { s.submit(byRegistrars(inviting)(s)) }

func (s *scene) printFirstLetter() { s.openUnclaimed(); s.printLetter(s.Regions[home].Treasurer) }

func (s *scene) lostKeyIsStopped() bool {
	return !s.paysAtHome(s.lost, snack) && !s.paysAtPurse(s.lost, snack)
}

func (s *scene) isLimited() bool {
	s.Now += aWhile
	return !s.paysAtHome(s.kept, overLimit)
}

func (s *scene) purseIsHome() bool { return s.balance(s.ada) == adasFunds }

// drawsNothing reports whether her account is left alone when the purse is spent.
func (s *scene) drawsNothing() bool {
	before := s.balance(s.ada)
	s.paysAtPurse(s.kept, snack)
	s.settle()
	return s.balance(s.ada) >= before && before >= adasFunds-firstLoad
}
