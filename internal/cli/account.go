package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/desk"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/sheet"
	"kestrelsound.coop/islandline/order"
)

type accountCommand struct {
	Find        findCommand            `cmd:"" help:"Find a member by name, member number or phone. The search is recorded."`
	Card        cardCommand            `cmd:"" help:"File the member number and the phone by which a member is found."`
	Statement   memberStatementCommand `cmd:"" help:"Write a member's statement. It is recorded, and shows in her history."`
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
	by, err := s.officer(registrar)
	switch {
	case err != nil:
		return err
	case (c.Key == "") == (c.File == ""):
		return usagef("give a key or --file")
	case c.File != "" && c.Name != "":
		return usagef("with --file, each name goes in the file")
	case c.File != "":
		return c.openFile(s, by)
	case c.Again:
		return usagef("--again goes only with --file").hinting("a second account takes another --name")
	case c.Name != "" && isBlank(c.Name):
		return usagef("the name is blank")
	}
	key, err := s.parsePublicKey(c.Key)
	if err := cmp.Or(err, checkText("name", c.Name)); err != nil {
		return err
	}
	return c.openOne(s, by, order.Member{Key: key, Name: c.Name})
}

// openOne opens another account only if the member's last has been closed.
func (c openCommand) openOne(s *session, by *actor, member order.Member) error {
	if err := s.finishOpenings(by, func(open order.Open) bool { return slices.Equal(open.Members, []order.Member{member}) }); err != nil {
		return err
	}
	page, err := by.MembersWith(s.patience(), member.Key)
	if err != nil && client.CodeOf(err) != client.CodeNotFound {
		return err
	}
	account := openedAccount{Member: member}
	if other := account.findAmong(page.Members); other != nil && account.mayBeNamed(other.Name) {
		return usagef("%s. Nothing was opened.", keyIsTaken(other)).hinting("a second account takes another --name")
	}
	if slices.ContainsFunc(page.Members, func(m client.Member) bool { return m.Address == account.address && m.Revoked && !m.Closed }) {
		return usagef("that key opened the account %s, and has since been revoked there. Nothing was opened.", account.address).hinting("a second account takes another --name")
	}
	for account.address == "" || account.closed {
		s.forgetReported()
		opened, err := s.open(by, []order.Member{member}, account.address)
		if err != nil {
			return err
		}
		account = opened[0]
	}
	if err := s.rememberAccount(c.Key, account.address); err != nil {
		return err
	}
	if err := s.forgetOtherAccounts([]openedAccount{account}); err != nil {
		return err
	}
	return s.reportOpened(account)
}

type openedAccount struct {
	order.Member
	address string
	closed  bool
}

// findAmong takes the account that the member's key opened under her name. If there is none, it returns one that her key opened
// under another name, or was added to under hers. The latter may be a stranger's, since anyone can add any key to his own.
func (a *openedAccount) findAmong(accounts []client.Member) (other *client.Member) {
	for _, account := range accounts {
		switch {
		case account.Key == a.Key && a.isNamed(account.Name):
			if a.address == "" || a.closed {
				a.address, a.closed = account.Address, account.Closed
			}
		case (account.Key == a.Key || slices.Contains(account.LaterKeys, a.Key) && !account.Closed && a.mayBeNamed(account.Name)) && (other == nil || a.mayBeNamed(account.Name)):
			other = &account
		}
	}
	if a.address != "" {
		return nil
	}
	return other
}

func (a *openedAccount) isNamed(name string) bool {
	return sheet.PlainWords(name) == sheet.PlainWords(a.Name)
}

// mayBeNamed allows for "Berg, Åse" in the place of "Ase Berg".
func (a *openedAccount) mayBeNamed(name string) bool {
	return desk.NameKey(name) == desk.NameKey(a.Name)
}

func keyIsTaken(by *client.Member) string {
	return fmt.Sprintf("that key already has the account %s, under the name %q", by.Address, by.Name)
}

// open names its order for the members, and for the closed account that it comes after, so that none is opened twice.
func (s *session) open(by *actor, members []order.Member, after string) (opened []openedAccount, err error) {
	open := order.Open{Members: members}
	receipt, err := s.send(by, derivedID(by, ledger.OpeningID(open, after)), open)
	if err != nil {
		return nil, err
	}
	address, err := s.charter.ParseAddress(receipt.Opened)
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		var payee client.Payee
		if receipt.Replayed {
			if payee, err = by.Payee(s.patience(), address.Account); err != nil {
				return nil, err
			}
		}
		opened = append(opened, openedAccount{member, s.charter.FormatAddress(address), payee.State == "closed"})
		address.Account++
	}
	return opened, nil
}

func (s *session) reportOpened(account openedAccount) error {
	return s.report(fields{"address": account.address, "key": account.Key, "name": account.Name}, "%s  %s  %s", account.address, account.Key, account.Name)
}

type recoverCommand struct {
	Address  string       `arg:""`
	Key      string       `arg:"" help:"The member's new public key."`
	Checksum string       `placeholder:"DIGITS" help:"The checksum that is shown with the key. It is needed if the key is given in hexadecimal."`
	Last     replacesFlag `embed:""`
	Draft    draftFlags   `embed:""`
}

func (c recoverCommand) Run(s *session) error {
	if err := s.readCharter(); err != nil {
		return err
	}
	address, err := s.parseAddress(c.Address)
	if err != nil {
		return err
	}
	key, err := s.parsePublicKey(c.Key)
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
		return usagef("a key in hexadecimal may be mistyped, so it needs --checksum. Nothing was drafted.").
			hinting(`the member's wallet shows it under the key, and so does "islandline key list" on her machine`)
	case c.Checksum != "" && !strings.EqualFold(c.Checksum, checksumOf(key)):
		return usagef("the key does not match the checksum, so one of them is mistyped. Nothing was drafted.")
	}
	return nil
}

type accountChange struct {
	Address string     `arg:""`
	Order   orderFlags `embed:""`
}

// parties returns the account, and a registrar of its region.
func (c accountChange) parties(s *session) (address charter.Address, by *actor, err error) {
	if err := s.readCharter(); err != nil {
		return address, nil, err
	}
	address, err = s.parseAddress(c.Address)
	if err != nil {
		return address, nil, err
	}
	if err := s.actIn(s.regionName(address.Region)); err != nil {
		return address, nil, err
	}
	by, err = s.officer(registrar)
	return address, by, err
}

func (c accountChange) send(s *session, state string, change func(charter.AccountID) order.Body) error {
	address, by, err := c.parties(s)
	if err != nil {
		return err
	}
	return s.sendAndReport(by, c.Order, change(address.Account), "%s is %s.", s.charter.FormatAddress(address), state)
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
	Order   orderFlags   `embed:""`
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
		return usagef("a thaw names the freeze that it lifts, and so may be another order each time: --id needs --replaces. Nothing was sent.").
			hinting(`"islandline resend" repeats an order that got no answer`)
	default:
		thaw, err = by.Replacing(s.patience(), thaw)
		if err != nil {
			return err
		}
	}
	receipt, err := s.send(by, c.Order, thaw)
	if err != nil {
		return err
	}
	account, waiting := s.charter.FormatAddress(address), ""
	if registry, err := by.Registry(s.patience(), address.Account); err == nil && registry.Handover != nil { // It is thawed even if this read fails.
		waiting = fmt.Sprintf("\nIts %s still waits for a second registrar. To end that, run \"islandline account hand-over %s --withdraw\".", registry.Handover.Errand, account)
	}
	return s.reportApplied(receipt, c.Order, thaw, "%s is thawed.%s", account, waiting)
}

func (c closeCommand) Run(s *session) error {
	return accountChange(c).send(s, "closed. Its keys can still pay out what it holds, unless it is frozen", func(a charter.AccountID) order.Body { return order.Close{Account: a} })
}

type budgetCommand struct {
	Address string     `arg:""`
	Times   uint16     `arg:"" help:"How many standard budgets, up to 1000. 1 puts it back, at once."`
	Out     string     `short:"o" placeholder:"FILE" help:"Where to write the draft of a larger budget."`
	Order   orderFlags `embed:""`
}

func (c budgetCommand) Run(s *session) error {
	if c.Times > 1 {
		return c.draft(s)
	}
	if c.Out != "" {
		return usagef("only a budget above the standard is drafted. Nothing was changed.")
	}
	return accountChange{c.Address, c.Order}.send(s, "back on the standard budget", func(a charter.AccountID) order.Body {
		return order.SetBudget{Account: a, Times: c.Times}
	})
}

func (c budgetCommand) draft(s *session) error {
	if c.Out == "" || c.Order != (orderFlags{}) {
		return usagef("a larger budget takes two registrars, so it needs --out, and no --id, --generation or --not-after. Nothing was changed.")
	}
	if err := s.readCharter(); err != nil {
		return err
	}
	address, err := s.parseAddress(c.Address)
	if err != nil {
		return err
	}
	return draftFlags{c.Out}.write(s, address.Region, order.SetBudget{Account: address.Account, Times: c.Times})
}
