package cli

import (
	"cmp"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/desk"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

// note puts an errand on record. It passes the outbox by: one that is left in doubt can be dropped, and must hold up no other order.
func (s *session) note(by *actor, note order.Note) (order.ID, error) {
	id := order.NewID()
	_, err := by.Send(s.patience(), charter.Treasury, id, note)
	return id, err
}

type findCommand struct {
	Words []string `arg:"" help:"A name or the beginnings of its words, a member number, a phone number or its last six digits, or an address."`
}

func (c findCommand) Run(s *session) error {
	text := strings.Join(strings.Fields(strings.Join(c.Words, " ")), " ")
	if _, err := desk.ParseQuery(text); err != nil {
		return usagef("%v", err)
	}
	by, err := s.officer(registrar)
	if err := cmp.Or(err, checkText("search", text)); err != nil {
		return err
	}
	found, err := s.findMembers(by, text)
	if err != nil {
		return err
	} else if found.Count == 0 {
		return s.report(found, "No member of %s matches.", by.region.Name)
	}
	var p page
	p.line("address\tname\tnumber\tphone\tstate")
	for _, member := range found.Members {
		p.line("%s\t%s\t%s\t%s\t%s", member.Address, oneLine(member.Name), oneLine(member.Number), oneLine(member.Phone), describeState(member.State, member.Frozen))
	}
	if found.Count > len(found.Members) {
		p.line("These are %d of %d. Give more of the name, or a number.", len(found.Members), found.Count)
	}
	return s.report(found, "%s", &p)
}

// describeState names a freeze too, which the state of a closed account hides.
func describeState(state string, frozen bool) string {
	if frozen && state == "closed" {
		return "frozen and closed"
	}
	return state
}

func (s *session) findMembers(by *actor, text string) (client.Found, error) {
	id, err := s.note(by, order.Note{Errand: order.Search, Text: text})
	if err != nil {
		return client.Found{}, err
	}
	return by.Found(s.patience(), id)
}

type notesCommand struct {
	Limit int `short:"n" default:"100" help:"How many of the newest to show."`
}

func (c notesCommand) Run(s *session) error {
	if c.Limit < 1 {
		return usagef("--limit is at least 1")
	}
	office := registrar
	if registrars, err := s.officers(registrar); err == nil && len(registrars) == 0 {
		office = treasurer
	}
	by, err := s.officer(office)
	if err != nil {
		return err
	}
	all := []client.Note{}
	for before := uint64(0); len(all) < c.Limit; before = all[len(all)-1].Number {
		next, err := by.Notes(s.patience(), before)
		if err != nil {
			return err
		}
		if all = append(all, next.Notes...); !next.More {
			break
		}
	}
	all = all[:min(len(all), c.Limit)]
	var p page
	p.line("time\tregistrar\terrand\taccount\ttext")
	for _, note := range all {
		signers := fmt.Sprintf("%.16s", note.By)
		if note.With != nil {
			signers += fmt.Sprintf("+%.16s", *note.With)
		}
		p.line("%s\t%s\t%s\t%s\t%s", when(note.Time), signers, note.Errand, note.Address, oneLine(note.Text))
	}
	return s.report(all, "%s", &p)
}

type memberStatementCommand struct {
	Address   string           `arg:""`
	Reason    string           `required:"" help:"Why it is wanted. The member sees this in her history."`
	Statement statementCommand `embed:""`
}

func (c memberStatementCommand) Run(s *session) error {
	if isBlank(c.Reason) {
		return usagef("the reason is blank")
	}
	address, by, err := accountChange{Address: c.Address}.parties(s)
	if err := cmp.Or(err, checkText("reason", c.Reason), c.Statement.check(s)); err != nil {
		return err
	}
	if _, err := s.note(by, order.Note{Errand: order.Statement, Account: address.Account, Text: c.Reason}); err != nil {
		return err
	}
	by.account = address.Account
	return c.Statement.write(s, by)
}

// handoverLife is as long as a proposal waits.
const handoverLife = order.ProposalLife

type handOverCommand struct {
	Address  string `arg:""`
	Key      string `arg:"" optional:"" help:"The public key of the new phone, or of the heir."`
	Checksum string `placeholder:"DIGITS" help:"The checksum that is shown with the key. It is needed if the key is given in hexadecimal."`
	Heir     string `placeholder:"NAME" help:"The member has died. The account is also closed to payments, and thawed for the heir."`
	Withdraw bool   `help:"End the hand-over that waits for a second registrar. Any one registrar may."`
}

// Run signs first, or signs second if another registrar has asked for just the same.
func (c handOverCommand) Run(s *session) error {
	switch {
	case c.Withdraw && c.Key+c.Checksum+c.Heir != "":
		return usagef("--withdraw takes only the address. Nothing was changed.")
	case c.Withdraw:
		return c.withdraw(s)
	case c.Key == "":
		return usagef("give the new key, or --withdraw")
	}
	address, by, err := accountChange{Address: c.Address}.parties(s)
	if err := cmp.Or(err, checkText("heir's name", c.Heir)); err != nil {
		return err
	}
	key, err := s.parsePublicKey(c.Key)
	if err := cmp.Or(err, recoverCommand{Key: c.Key, Checksum: c.Checksum}.checkTyping(key)); err != nil {
		return err
	}
	registry, err := by.Registry(s.patience(), address.Account)
	if err != nil {
		return err
	}
	account := fmt.Sprintf("%s, of %q,", s.charter.FormatAddress(address), registry.Name)
	if registry.HandedTo != nil && *registry.HandedTo == key {
		return c.finish(s, by, address, registry, account)
	}
	waiting := registry.Handover
	if waiting == nil || waiting.By == by.key.Public() {
		if err := c.signFirst(s, by, order.Recover{Account: address.Account, Key: key, Replaces: registry.LastRecovery}); err != nil {
			return err
		}
		return s.report(fields{"state": "waiting"}, "%s waits for a second registrar, who runs the same command or uses the console within seven days.", account)
	}
	if inherited := waiting.Errand == order.Inheritance.String(); waiting.Key != key || inherited != (c.Heir != "") {
		return failf("%s awaits another %s, by the registrar %.16s, to the key %s. Nothing was changed.", account, waiting.Errand, waiting.By, waiting.Key).
			hinting("sign only for a key that you have seen on the phone yourself, with --heir only for an inheritance. If that key is another, draft a recovery with \"islandline account recover\"")
	}
	if c.Heir != "" && sheet.PlainWords(c.Heir) != sheet.PlainWords(waiting.Text) {
		return failf("%s is to go to %q, by the first registrar's note, and not to %q. Nothing was changed.", account, waiting.Text, c.Heir).
			hinting("if that is the same heir, write the name as the note has it")
	}
	if err := s.signSecond(by, waiting.Order); isUnconfirmed(err) && c.Heir != "" {
		return failureOf(err).hinting("the account stays frozen. Tell the operator of %s, and run this command again once the follower is back", by.region.Name)
	} else if err != nil {
		return err
	}
	if c.Heir != "" {
		return s.releaseToHeir(by, address, registry, account)
	}
	return s.report(fields{"state": "recovered"}, "%s now has only that key.%s", account, s.stillFrozen(address, registry))
}

func (c handOverCommand) withdraw(s *session) error {
	address, by, err := accountChange{Address: c.Address}.parties(s)
	if err != nil {
		return err
	}
	account := s.charter.FormatAddress(address)
	tooLate := failf("too late: a second registrar has signed, and %s has been handed over.", account).
		hinting(`to stop the new key, run "islandline account freeze %s"`, account)
	before, err := by.Registry(s.patience(), address.Account)
	if err != nil {
		return err
	} else if before.HandedTo != nil {
		return tooLate
	} else if before.Handover == nil {
		if err := s.confirmCopied(by, "no hand-over of "+account+" waits"); err != nil {
			return err
		}
		return failf("no hand-over of %s waits for a second registrar. Nothing was changed.", account).
			hinting(`"islandline account notes" shows whether one was carried out or withdrawn`)
	}
	if _, err := s.note(by, order.Withdrawal(address.Account)); client.CodeOf(err) == client.Code(ledger.Superseded.Code()) {
		return tooLate
	} else if err != nil {
		return failureOf(err).hinting("run this command again: it says if no hand-over waits any longer")
	}
	after, err := by.Registry(s.patience(), address.Account)
	if err != nil {
		return err
	} else if after.LastRecovery != before.LastRecovery { // Level 3 accepts a late one.
		return tooLate
	}
	return s.report(fields{"state": "withdrawn"}, "The %s of %s is withdrawn, and its first signature no longer counts.%s", before.Handover.Errand, account, s.stillFrozen(address, after))
}

// finish answers a command that is run again after the key has changed. It lifts no later freeze.
// Below level 3 nothing says which is the later, so there it leaves a closed account frozen.
func (c handOverCommand) finish(s *session, by *actor, address charter.Address, registry client.Registry, account string) error {
	if registry.KeysChanged {
		return failf("%s was handed to that key before, and has had other keys added since. They still work. Nothing was changed.", account).
			hinting("to end them all, make a new key on the phone, and hand the account to that")
	}
	if err := s.confirmCopied(by, account+" has only that key"); err != nil {
		return err
	}
	state := "recovered"
	if c.Heir != "" {
		switch {
		case registry.Frozen && (registry.Latest == "freeze" || registry.Latest == "" && registry.Closed):
			return failf("%s was already handed to that key, but is still frozen, so the heir cannot pay. That freeze may have come since.", account).
				hinting(`if it has no other reason, run "islandline account thaw %s", and then this command again`, s.charter.FormatAddress(address))
		case registry.Frozen || !registry.Closed:
			return s.releaseToHeir(by, address, registry, account)
		}
		state = "inherited"
	}
	return s.report(fields{"state": state}, "%s was already handed to that key.%s", account, s.stillFrozen(address, registry))
}

func (s *session) stillFrozen(address charter.Address, registry client.Registry) string {
	if !registry.Frozen {
		return ""
	}
	return fmt.Sprintf("\nIt is still frozen: run \"islandline account thaw %s\".", s.charter.FormatAddress(address))
}

func (c handOverCommand) signFirst(s *session, by *actor, recovery order.Recover) error {
	now, err := by.Time(s.patience())
	if err != nil {
		return err
	}
	draft := orderFlags{unused: order.NewDraftID(order.KindRecover)}.order(s, by, recovery)
	draft.NotAfter, draft.Era = now.Time+charter.Time(handoverLife.Milliseconds()), now.Era
	signed, err := draft.Sign(by.key.Secret)
	if err != nil {
		return err
	}
	note := order.Note{Errand: order.Recovery, Account: recovery.Account, Text: c.Heir, Draft: signed.Bytes()}
	if c.Heir != "" {
		note.Errand = order.Inheritance
		// Whoever has the dead member's phone must not spend meanwhile.
		if _, err := s.send(by, orderFlags{}, order.Freeze{Account: recovery.Account, Frozen: true}); isUnconfirmed(err) {
			fmt.Fprintln(s.stderr, `The account is frozen, but the backup follower is not known to have that. After a restore of the region, run "islandline resend".`)
		} else if err != nil {
			f := failureOf(err)
			f.Message = "the hand-over was not begun, since the freeze that comes first was not confirmed: " + f.Message
			return f
		}
		s.forgetReported()
	}
	_, err = s.note(by, note)
	return err
}

func (s *session) signSecond(by *actor, draft []byte) error {
	first, _, err := order.Next(draft)
	if err != nil {
		return err
	}
	second, err := first.Order.Sign(by.key.Secret)
	if err != nil {
		return err
	}
	both, err := first.Order.With(first.Signers[0], second.Signers[0])
	if err != nil {
		return err
	}
	_, err = s.deliver(by.Client, both, true)
	return err
}

func (s *session) releaseToHeir(by *actor, address charter.Address, was client.Registry, account string) (err error) {
	if !was.Closed {
		_, err = s.send(by, orderFlags{}, order.Close{Account: address.Account})
	}
	if err == nil {
		_, err = s.send(by, orderFlags{}, order.Freeze{Account: address.Account, Replaces: was.LastFreeze})
	}
	if err != nil && failureOf(err).exit == exitUsage { // A saved order is in the way, and would stop a closure or a thaw by hand too.
		return failureOf(err).hinting(`the heir has the account. To finish, run "islandline resend", and then this command again`)
	} else if err != nil {
		return failureOf(err).hinting(`the heir has the account. Finish with "islandline account close" and "islandline account thaw"`)
	}
	return s.report(fields{"state": "inherited"}, "%s now has only the heir's key. It is closed to payments, and the heir can pay out all that it holds.", account)
}
