package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/outbox"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/order"
)

type accountCommand struct {
	Find        findCommand            `cmd:"" help:"Find a member by name, member number or phone. The search is recorded."`
	Card        cardCommand            `cmd:"" help:"File the member number and the phone by which a member is found."`
	Statement   memberStatementCommand `cmd:"" help:"Write a member's statement. It is recorded, and shows in her history."`
	Claim       acceptClaimCommand     `cmd:"" help:"Accept the claim that a member has made with her letter."`
	HandOver    handOverCommand        `cmd:"" help:"Give an account to a new phone or to an heir. Two registrars each run this."`
	Notes       notesCommand           `cmd:"" help:"List the registrars' searches, statements and hand-overs."`
	Invite      inviteCommand          `cmd:"" help:"Make an invitation with which one person can enrol."`
	Invitations invitationsCommand     `cmd:"" help:"List the invitations, and the account that each has opened."`
	Withdraw    withdrawCommand        `cmd:"" help:"End an invitation that has not been used."`
	Open        openCommand            `cmd:"" help:"Open an account for a key, or for each key in a file."`
	Recover     recoverCommand         `cmd:"" help:"Draft the replacement of an account's lost keys, for two registrars to sign."`
	Freeze      freezeCommand          `cmd:"" help:"Stop an account from spending."`
	Thaw        thawCommand            `cmd:"" help:"Let it spend again."`
	Close       closeCommand           `cmd:"" help:"Stop an account from being paid, for good."`
	Limit       grantLimitCommand      `cmd:"" help:"Change an account's daily limit at once."`
	Budget      budgetCommand          `cmd:"" help:"Draft a larger budget for an account, for two registrars to sign, or put it back."`
}

type openCommand struct {
	Key  string `arg:"" optional:"" help:"A public key: hexadecimal, a .pub file, or a name."`
	Name string `help:"The name shown to those who pay the account."`
	File string `placeholder:"CSV" help:"Rows of key and optional name. A row whose key has been given an account is not opened again."`

	// Again has no gain to measure. It is off since a name that was spelt anew would get a second account.
	// Use it for members who want one. See journal/files-that-people-save.md.
	Again bool `help:"With --file: open a second account for each key that has one under another name."`
}

func (c openCommand) Run(s *session) error {
	by, err := s.keys.Officer(keyring.Registrar)
	switch {
	case err != nil:
		return err
	case (c.Key == "") == (c.File == ""):
		return failure.Usagef("give a key or --file")
	case c.File != "" && c.Name != "":
		return failure.Usagef("with --file, each name goes in the file")
	case c.File != "":
		return c.openFile(s, by)
	case c.Again:
		return failure.Usagef("--again goes only with --file").Hinting("a second account takes another --name")
	case c.Name != "" && isBlank(c.Name):
		return failure.Usagef("the name is blank")
	}
	key, err := s.keys.ParsePublicKey(c.Key)
	if err := cmp.Or(err, tables.CheckText("name", c.Name)); err != nil {
		return err
	}
	return c.openOne(s, by, order.Member{Key: key, Name: c.Name})
}

// openOne opens another account only if the member's last has been closed.
func (c openCommand) openOne(s *session, by *keyring.Actor, member order.Member) error {
	if err := s.finishOpenings(by, func(open order.Open) bool { return slices.Equal(open.Members, []order.Member{member}) }); err != nil {
		return err
	}
	page, err := by.MembersWith(s.Patience(), member.Key)
	if err != nil && client.CodeOf(err) != client.CodeNotFound {
		return err
	}
	account := tables.OpenedAccount{Member: member}
	if other := account.FindAmong(page.Members); other != nil && account.MayBeNamed(other.Name) {
		return failure.Usagef("%s. Nothing was opened.", keyIsTaken(other)).Hinting("a second account takes another --name")
	}
	if slices.ContainsFunc(page.Members, func(m client.Member) bool { return m.Address == account.Address && m.Revoked && !m.Closed }) {
		return failure.Usagef("that key opened the account %s, and has since been revoked there. Nothing was opened.", account.Address).Hinting("a second account takes another --name")
	}
	for account.Address == "" || account.Closed {
		s.outbox.ForgetReported()
		opened, err := s.open(by, []order.Member{member}, account.Address)
		if err != nil {
			return err
		}
		account = opened[0]
	}
	if err := s.keys.RememberAccount(c.Key, account.Address); err != nil {
		return err
	}
	if err := s.keys.ForgetOtherAccounts(addressesOf([]tables.OpenedAccount{account})); err != nil {
		return err
	}
	return s.reportOpened(account)
}

// addressesOf leaves out those that are closed.
func addressesOf(opened []tables.OpenedAccount) map[charter.Key]string {
	addressOf := map[charter.Key]string{}
	for _, account := range opened {
		if !account.Closed {
			addressOf[account.Key] = account.Address
		}
	}
	return addressOf
}

func keyIsTaken(by *client.Member) string {
	return fmt.Sprintf("that key already has the account %s, under the name %q", by.Address, by.Name)
}

// open names its order for the members, and for the closed account that it comes after, so that none is opened twice.
func (s *session) open(by *keyring.Actor, members []order.Member, after string) (opened []tables.OpenedAccount, err error) {
	open := order.Open{Members: members}
	receipt, err := s.outbox.Send(by, outbox.DerivedID(by, ledger.OpeningID(open, after)), open)
	if err != nil {
		return nil, err
	}
	address, err := s.Charter.ParseAddress(receipt.Opened)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		var payee client.Payee
		if receipt.Replayed {
			if payee, err = by.Payee(s.Patience(), address.Account); err != nil {
				return nil, err
			}
		}
		opened = append(opened, tables.OpenedAccount{Member: member, Address: s.Charter.FormatAddress(address), Closed: payee.State == "closed"})
		address.Account++
	}
	return opened, nil
}

func (s *session) reportOpened(account tables.OpenedAccount) error {
	return s.report(fields{"address": account.Address, "key": account.Key, "name": account.Name}, "%s  %s  %s", account.Address, account.Key, account.Name)
}

type recoverCommand struct {
	Address  string       `arg:""`
	Key      string       `arg:"" help:"The member's new public key."`
	Checksum string       `placeholder:"DIGITS" help:"The checksum that is shown with the key. It is needed if the key is given in hexadecimal."`
	Last     replacesFlag `embed:""`
	Draft    draftFlags   `embed:""`
}

func (c recoverCommand) Run(s *session) error {
	if err := s.ReadCharter(); err != nil {
		return err
	}
	address, err := s.keys.ParseAddress(c.Address)
	if err != nil {
		return err
	}
	key, err := s.keys.ParsePublicKey(c.Key)
	if err != nil {
		return err
	}
	if err := c.checkTyping(key); err != nil {
		return err
	}
	recovery := order.Recover{Account: address.Account, Key: key}
	return c.Draft.write(s, address.Region, c.Last.fillDraft(s, address.Region, recovery))
}

// checkTyping keeps an account from being given to a key that nobody holds, at the cost of all its others.
func (c recoverCommand) checkTyping(key charter.Key) error {
	switch typed := strings.EqualFold(c.Key, key.String()); {
	case typed && c.Checksum == "":
		return failure.Usagef("a key in hexadecimal may be mistyped, so it needs --checksum. Nothing was drafted.").
			Hinting(`the member's wallet shows it under the key, and so does "islandline key list" on her machine`)
	case c.Checksum != "" && !strings.EqualFold(c.Checksum, checksumOf(key)):
		return failure.Usagef("the key does not match the checksum, so one of them is mistyped. Nothing was drafted.")
	}
	return nil
}

type accountChange struct {
	Address string       `arg:""`
	Order   outbox.Flags `embed:""`
}

// parties returns the account, and a registrar of its region.
func (c accountChange) parties(s *session) (address charter.Address, by *keyring.Actor, err error) {
	if err := s.ReadCharter(); err != nil {
		return address, nil, err
	}
	address, err = s.keys.ParseAddress(c.Address)
	if err != nil {
		return address, nil, err
	}
	if err := s.ActIn(s.RegionName(address.Region)); err != nil {
		return address, nil, err
	}
	by, err = s.keys.Officer(keyring.Registrar)
	return address, by, err
}

func (c accountChange) send(s *session, state string, change func(charter.AccountID) order.Body) error {
	address, by, err := c.parties(s)
	if err != nil {
		return err
	}
	return s.sendAndReport(by, c.Order, change(address.Account), "%s is %s.", s.Charter.FormatAddress(address), state)
}

type (
	freezeCommand accountChange
	closeCommand  accountChange
)

func (c freezeCommand) Run(s *session) error {
	return accountChange(c).send(s, "frozen", func(a charter.AccountID) order.Body { return order.Freeze{Account: a, Frozen: true} })
}

type thawCommand struct {
	Address string       `arg:""`
	Last    replacesFlag `embed:""`
	Order   outbox.Flags `embed:""`
}

func (c thawCommand) Run(s *session) error {
	address, by, err := accountChange{c.Address, c.Order}.parties(s)
	if err != nil {
		return err
	}
	var thaw order.Body = order.Freeze{Account: address.Account}
	switch {
	case c.Last.Replaces != nil:
		thaw = order.Replacing(*c.Last.Replaces, thaw)
	case c.Order.ID != nil:
		return failure.Usagef("a thaw names the freeze that it lifts, and so may be another order each time: --id needs --replaces. Nothing was sent.").
			Hinting(`"islandline resend" repeats an order that got no answer`)
	default:
		thaw, err = by.Replacing(s.Patience(), thaw)
		if err != nil {
			return err
		}
	}
	receipt, err := s.outbox.Send(by, c.Order, thaw)
	if err != nil {
		return err
	}
	account, waiting := s.Charter.FormatAddress(address), ""
	if registry, err := by.Registry(s.Patience(), address.Account); err == nil && registry.Handover != nil { // It is thawed even if this read fails.
		waiting = fmt.Sprintf("\nIts %s still waits for a second registrar. To end that, run \"islandline account hand-over %s --withdraw\".", registry.Handover.Errand, account)
	}
	return s.reportApplied(receipt, c.Order, thaw, "%s is thawed.%s", account, waiting)
}

func (c closeCommand) Run(s *session) error {
	return accountChange(c).send(s, "closed. Its keys can still pay out what it holds, unless it is frozen", func(a charter.AccountID) order.Body { return order.Close{Account: a} })
}

type budgetCommand struct {
	Address string       `arg:""`
	Times   uint16       `arg:"" help:"How many standard budgets, up to 1000. 1 puts it back, at once."`
	Out     string       `short:"o" placeholder:"FILE" help:"Where to write the draft of a larger budget."`
	Order   outbox.Flags `embed:""`
}

func (c budgetCommand) Run(s *session) error {
	if c.Times > 1 {
		return c.draft(s)
	}
	if c.Out != "" {
		return failure.Usagef("only a budget above the standard is drafted. Nothing was changed.")
	}
	return accountChange{c.Address, c.Order}.send(s, "back on the standard budget", func(a charter.AccountID) order.Body {
		return order.SetBudget{Account: a, Times: c.Times}
	})
}

func (c budgetCommand) draft(s *session) error {
	if c.Out == "" || c.Order != (outbox.Flags{}) {
		return failure.Usagef("a larger budget takes two registrars, so it needs --out, and no --id, --generation or --not-after. Nothing was changed.")
	}
	if err := s.ReadCharter(); err != nil {
		return err
	}
	address, err := s.keys.ParseAddress(c.Address)
	if err != nil {
		return err
	}
	return draftFlags{c.Out}.write(s, address.Region, order.SetBudget{Account: address.Account, Times: c.Times})
}
