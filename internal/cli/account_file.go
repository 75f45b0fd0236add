package cli

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/tables"
	"kestrelsound.coop/islandline/order"
)

// openFile gives an account to each row whose key was never given one, and prints every row's in the file's order.
func (c openCommand) openFile(s *session, by *keyring.Actor) error {
	listed, err := s.tables.ReadMembers(c.File)
	if err != nil {
		return err
	}
	if err := s.finishOpenings(by, func(order.Open) bool { return true }); err != nil {
		return err
	}
	if err := c.findOpened(s, by, listed); err != nil {
		return err
	}
	newcomers := slices.DeleteFunc(slices.Clone(listed), func(member *tables.ListedMember) bool { return member.Address != "" })
	if known := len(listed) - len(newcomers); known > 0 {
		fmt.Fprintf(s.Stderr, "Opened before, and not again: %s of %d.\n", describe.Count(known, "row"), len(listed))
	}
	for batch := range slices.Chunk(newcomers, order.MaxList) {
		if err := s.openListed(by, batch); err != nil {
			return failure.Of(err).Hinting("earlier rows may have been opened. Run the file again: it opens the rest, and prints every address")
		}
	}
	return s.reportListed(listed)
}

// finishOpenings learns the answers that earlier runs did not see. Otherwise a
// later resend could open a row that this run has opened meanwhile.
func (s *session) finishOpenings(by *keyring.Actor, matters func(order.Open) bool) error {
	box := s.outbox.Read()
	for _, signed := range slices.Concat(box.Abandoned, box.Sending) {
		if open, is := signed.Body.(order.Open); is && signed.Region == by.Region.ID && matters(open) {
			if _, err := s.outbox.Deliver(by.Client, signed, true); err != nil && string(failure.Of(err).Code) != ledger.AlreadyMember.Code() {
				return err
			}
			s.outbox.ForgetReported()
		}
	}
	return nil
}

// findOpened gives each row the account that was opened for its key, by anyone and from any file.
func (c openCommand) findOpened(s *session, by *keyring.Actor, listed []*tables.ListedMember) error {
	accounts, err := s.accountsByKey(by)
	if err != nil && failure.Of(err).Code != client.CodeNotFound {
		return err
	} else if err != nil && !c.Again {
		return failure.Newf("a node of %s runs an older version, which cannot say who has an account already. Nothing was opened.", by.Region.Name).
			Hinting("finish the upgrade, or if every row is a new member, add --again")
	}
	for _, member := range listed {
		if other := member.FindAmong(accounts[member.Key]); other != nil && !c.Again {
			return failure.Usagef("%s, line %d: %s. Nothing was opened.", c.File, member.Line, keyIsTaken(other)).
				Hinting("delete the row, or add --again to give it a second account")
		}
	}
	return nil
}

func (s *session) accountsByKey(by *keyring.Actor) (map[charter.Key][]client.Member, error) {
	accounts := map[charter.Key][]client.Member{}
	for after := ""; ; {
		page, err := by.Members(s.Patience(), after)
		for _, member := range page.Members {
			for _, key := range append(member.LaterKeys, member.Key) {
				accounts[key] = append(accounts[key], member)
			}
		}
		if after = page.Next; err != nil || after == "" {
			return accounts, err
		}
	}
}

func (s *session) openListed(by *keyring.Actor, batch []*tables.ListedMember) error {
	var members []order.Member
	for _, member := range batch {
		members = append(members, member.Member)
	}
	opened, err := s.open(by, members, "")
	if err != nil {
		return err
	}
	for i, account := range opened {
		batch[i].OpenedAccount = account
	}
	s.outbox.ForgetReported() // The region can say again what was opened.
	return s.keys.ForgetOtherAccounts(addressesOf(opened))
}

func (s *session) reportListed(listed []*tables.ListedMember) error {
	var closed []string
	for _, member := range listed {
		if member.Closed {
			closed = append(closed, member.Address)
		} else if err := s.reportOpened(member.OpenedAccount); err != nil {
			return err
		}
	}
	if len(closed) > 0 {
		return failure.Newf("some rows were opened before, and have since been closed for good: %s", strings.Join(closed, ", ")).
			Hinting(`"islandline account open KEY" gives such a member a new account`)
	}
	return nil
}
