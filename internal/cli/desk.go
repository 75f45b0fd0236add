package cli

import (
	"cmp"
	"fmt"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/membersearch"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/members"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/internal/plain"
	"kestrelsound.coop/islandline/order"
)

// note puts an errand on record. It passes the outbox by: one that is left in doubt can be dropped, and must hold up no other order.
func (s *session) note(by *keyring.Actor, note order.Note) (order.ID, error) {
	id := order.NewID()
	_, err := by.Send(s.Patience(), charter.Treasury, id, note)
	return id, err
}

type findCommand struct {
	Words []string `arg:"" help:"A name or the beginnings of its words, a member number, a phone number or its last six digits, or an address."`
}

func (c findCommand) Run(s *session) error {
	text := strings.Join(strings.Fields(strings.Join(c.Words, " ")), " ")
	if _, err := membersearch.ParseQuery(text); err != nil {
		return failure.Usagef("%v", err)
	}
	by, err := s.keys.Officer(keyring.Registrar)
	if err := cmp.Or(err, tables.CheckText("search", text)); err != nil {
		return err
	}
	found, err := s.findMembers(by, text)
	if err != nil {
		return err
	} else if found.Count == 0 {
		return s.report(found, "No member of %s matches.", by.Region.Name)
	}
	var p describe.Page
	p.Line("address\tname\tnumber\tphone\tstate")
	for _, member := range found.Members {
		p.Line("%s\t%s\t%s\t%s\t%s", member.Address, describe.OneLine(member.Name), describe.OneLine(member.Number), describe.OneLine(member.Phone), describeState(member.State, member.Frozen))
	}
	if found.Count > len(found.Members) {
		p.Line("These are %d of %d. Give more of the name, or a number.", len(found.Members), found.Count)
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

func (s *session) findMembers(by *keyring.Actor, text string) (client.Found, error) {
	id, err := s.note(by, order.Note{Errand: order.Search, Text: text})
	if err != nil {
		return client.Found{}, err
	}
	return by.Found(s.Patience(), id)
}

type notesCommand struct {
	Limit int `short:"n" default:"100" help:"How many of the newest to show."`
}

func (c notesCommand) Run(s *session) error {
	if c.Limit < 1 {
		return failure.Usagef("--limit is at least 1")
	}
	office := keyring.Registrar
	if registrars, err := s.keys.Officers(keyring.Registrar); err == nil && len(registrars) == 0 {
		office = keyring.Treasurer
	}
	by, err := s.keys.Officer(office)
	if err != nil {
		return err
	}
	all := []client.Note{}
	for before := uint64(0); len(all) < c.Limit; before = all[len(all)-1].Number {
		next, err := by.Notes(s.Patience(), before)
		if err != nil {
			return err
		}
		if all = append(all, next.Notes...); !next.More {
			break
		}
	}
	all = all[:min(len(all), c.Limit)]
	var p describe.Page
	p.Line("time\tregistrar\terrand\taccount\ttext")
	for _, note := range all {
		signers := fmt.Sprintf("%.16s", note.By)
		if note.With != nil {
			signers += fmt.Sprintf("+%.16s", *note.With)
		}
		p.Line("%s\t%s\t%s\t%s\t%s", describe.When(note.Time), signers, note.Errand, note.Address, describe.OneLine(note.Text))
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
		return failure.Usagef("the reason is blank")
	}
	address, by, err := accountChange{Address: c.Address}.parties(s)
	if err := cmp.Or(err, tables.CheckText("reason", c.Reason), c.Statement.check(s)); err != nil {
		return err
	}
	if _, err := s.note(by, order.Note{Errand: order.Statement, Account: address.Account, Text: c.Reason}); err != nil {
		return err
	}
	by.AccountID = address.Account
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
		return failure.Usagef("--withdraw takes only the address. Nothing was changed.")
	case c.Withdraw:
		return c.withdraw(s)
	case c.Key == "":
		return failure.Usagef("give the new key, or --withdraw")
	}
	address, by, err := accountChange{Address: c.Address}.parties(s)
	if err := cmp.Or(err, tables.CheckText("heir's name", c.Heir)); err != nil {
		return err
	}
	key, err := s.keys.ParsePublicKey(c.Key)
	if err := cmp.Or(err, recoverCommand{Key: c.Key, Checksum: c.Checksum}.checkTyping(key)); err != nil {
		return err
	}
	registry, err := by.Registry(s.Patience(), address.Account)
	if err := cmp.Or(err, members.CheckCard(registry)); err != nil {
		return err
	}
	account := fmt.Sprintf("%s, of %q,", s.Charter.FormatAddress(address), registry.Name)
	if registry.HandedTo != nil && *registry.HandedTo == key {
		return c.finish(s, by, address, registry, account)
	}
	waiting := registry.Handover
	if waiting == nil || waiting.By == by.Key.Public() {
		if err := c.signFirst(s, by, order.Recover{Account: address.Account, Key: key, Replaces: registry.LastRecovery}); err != nil {
			return err
		}
		return s.report(fields{"state": "waiting"}, "%s waits for a second registrar, who runs the same command or uses the console within seven days.", account)
	}
	if inherited := waiting.Errand == order.Inheritance.String(); waiting.Key != key || inherited != (c.Heir != "") {
		return failure.Newf("%s awaits another %s, by the registrar %.16s, to the key %s. Nothing was changed.", account, waiting.Errand, waiting.By, waiting.Key).
			Hinting("sign only for a key that you have seen on the phone yourself, with --heir only for an inheritance. If that key is another, draft a recovery with \"islandline account recover\"")
	}
	if c.Heir != "" && plain.Words(c.Heir) != plain.Words(waiting.Text) {
		return failure.Newf("%s is to go to %q, by the first registrar's note, and not to %q. Nothing was changed.", account, waiting.Text, c.Heir).
			Hinting("if that is the same heir, write the name as the note has it")
	}
	if err := s.signSecond(by, waiting.Order); outbox.IsUnconfirmed(err) && c.Heir != "" {
		return failure.Of(err).Hinting("the account stays frozen. Tell the operator of %s, and run this command again once the follower is back", by.Region.Name)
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
	account := s.Charter.FormatAddress(address)
	tooLate := failure.Newf("too late: a second registrar has signed, and %s has been handed over.", account).
		Hinting(`to stop the new key, run "islandline account freeze %s"`, account)
	before, err := by.Registry(s.Patience(), address.Account)
	if err != nil {
		return err
	} else if before.HandedTo != nil {
		return tooLate
	} else if before.Handover == nil {
		if err := s.outbox.ConfirmCopied(by, "no hand-over of "+account+" waits"); err != nil {
			return err
		}
		return failure.Newf("no hand-over of %s waits for a second registrar. Nothing was changed.", account).
			Hinting(`"islandline account notes" shows whether one was carried out or withdrawn`)
	}
	if _, err := s.note(by, order.Withdrawal(address.Account)); client.CodeOf(err) == client.Code(ledger.Superseded.Code()) {
		return tooLate
	} else if err != nil {
		return failure.Of(err).Hinting("run this command again: it says if no hand-over waits any longer")
	}
	after, err := by.Registry(s.Patience(), address.Account)
	if err != nil {
		return err
	} else if after.LastRecovery != before.LastRecovery { // Level 3 accepts a late one.
		return tooLate
	}
	return s.report(fields{"state": "withdrawn"}, "The %s of %s is withdrawn, and its first signature no longer counts.%s", before.Handover.Errand, account, s.stillFrozen(address, after))
}

// finish answers a command that is run again after the key has changed. It lifts no later freeze.
// Below level 3 nothing says which is the later, so there it leaves a closed account frozen.
func (c handOverCommand) finish(s *session, by *keyring.Actor, address charter.Address, registry client.Registry, account string) error {
	if registry.KeysChanged {
		return failure.Newf("%s was handed to that key before, and has had other keys added since. They still work. Nothing was changed.", account).
			Hinting("to end them all, make a new key on the phone, and hand the account to that")
	}
	if err := s.outbox.ConfirmCopied(by, account+" has only that key"); err != nil {
		return err
	}
	state := "recovered"
	if c.Heir != "" {
		switch {
		case registry.Frozen && (registry.Latest == "freeze" || registry.Latest == "" && registry.Closed):
			return failure.Newf("%s was already handed to that key, but is still frozen, so the heir cannot pay. That freeze may have come since.", account).
				Hinting(`if it has no other reason, run "islandline account thaw %s", and then this command again`, s.Charter.FormatAddress(address))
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
	return fmt.Sprintf("\nIt is still frozen: run \"islandline account thaw %s\".", s.Charter.FormatAddress(address))
}

func (c handOverCommand) signFirst(s *session, by *keyring.Actor, recovery order.Recover) error {
	now, err := by.Time(s.Patience())
	if err != nil {
		return err
	}
	draft := outbox.Flags{Unused: order.NewDraftID(order.KindRecover)}.Order(s.Charter.Network, by, recovery)
	draft.NotAfter, draft.Era = now.Time+charter.Time(handoverLife.Milliseconds()), now.Era
	signed, err := draft.Sign(by.Key.Secret)
	if err != nil {
		return err
	}
	note := order.Note{Errand: order.Recovery, Account: recovery.Account, Text: c.Heir, Draft: signed.Bytes()}
	if c.Heir != "" {
		note.Errand = order.Inheritance
		// Whoever has the dead member's phone must not spend meanwhile.
		if _, err := s.outbox.Send(by, outbox.Flags{}, order.Freeze{Account: recovery.Account, Frozen: true}); outbox.IsUnconfirmed(err) {
			fmt.Fprintln(s.Stderr, `The account is frozen, but the backup follower is not known to have that. After a restore of the region, run "islandline resend".`)
		} else if err != nil {
			f := failure.Of(err)
			f.Message = "the hand-over was not begun, since the freeze that comes first was not confirmed: " + f.Message
			return f
		}
		s.outbox.ForgetReported()
	}
	_, err = s.note(by, note)
	return err
}

func (s *session) signSecond(by *keyring.Actor, draft []byte) error {
	first, _, err := order.Next(draft)
	if err != nil {
		return err
	}
	second, err := first.Order.Sign(by.Key.Secret)
	if err != nil {
		return err
	}
	both, err := first.Order.With(first.Signers[0], second.Signers[0])
	if err != nil {
		return err
	}
	_, err = s.outbox.Deliver(by.Client, both, true)
	return err
}

func (s *session) releaseToHeir(by *keyring.Actor, address charter.Address, was client.Registry, account string) (err error) {
	if !was.Closed {
		_, err = s.outbox.Send(by, outbox.Flags{}, order.Close{Account: address.Account})
	}
	if err == nil {
		_, err = s.outbox.Send(by, outbox.Flags{}, order.Freeze{Account: address.Account, Replaces: was.LastFreeze})
	}
	if err != nil && failure.Of(err).Exit == failure.Usage { // A saved order is in the way, and would stop a closure or a thaw by hand too.
		return failure.Of(err).Hinting(`the heir has the account. To finish, run "islandline resend", and then this command again`)
	} else if err != nil {
		return failure.Of(err).Hinting(`the heir has the account. Finish with "islandline account close" and "islandline account thaw"`)
	}
	return s.report(fields{"state": "inherited"}, "%s now has only the heir's key. It is closed to payments, and the heir can pay out all that it holds.", account)
}
