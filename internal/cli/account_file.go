package cli

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/order"
)

// A listedMember is a row of a file of members. It has an address once its account is known.
type listedMember struct {
	openedAccount
	line int
}

// openFile gives an account to each row whose key was never given one, and prints every row's in the file's order.
func (c openCommand) openFile(s *session, by *actor) error {
	listed, err := s.readMembers(c.File)
	if err != nil {
		return err
	}
	if err := s.finishOpenings(by, func(order.Open) bool { return true }); err != nil {
		return err
	}
	if err := c.findOpened(s, by, listed); err != nil {
		return err
	}
	newcomers := slices.DeleteFunc(slices.Clone(listed), func(member *listedMember) bool { return member.address != "" })
	if known := len(listed) - len(newcomers); known > 0 {
		fmt.Fprintf(s.stderr, "Opened before, and not again: %s of %d.\n", count(known, "row"), len(listed))
	}
	for batch := range slices.Chunk(newcomers, order.MaxList) {
		if err := s.openListed(by, batch); err != nil {
			return failureOf(err).hinting("earlier rows may have been opened. Run the file again: it opens the rest, and prints every address")
		}
	}
	return s.reportListed(listed)
}

func (s *session) readMembers(path string) (listed []*listedMember, err error) {
	rows, err := s.readTable(path, s.membersTable())
	if err != nil {
		return nil, err
	}
	lineOf := map[charter.Key]int{}
	for _, row := range rows {
		key, err := s.parsePublicKey(row.Cells[0])
		if err == nil {
			err = checkText("name", row.Cells[1])
		}
		if err != nil {
			return nil, usagef("%s, line %d: %v. Nothing was opened.", path, row.Line, err)
		}
		if lineOf[key] != 0 {
			return nil, usagef("%s: lines %d and %d have the same key. Nothing was opened.", path, lineOf[key], row.Line)
		}
		lineOf[key] = row.Line
		listed = append(listed, &listedMember{openedAccount{Member: order.Member{Key: key, Name: row.Cells[1]}}, row.Line})
	}
	return listed, nil
}

// finishOpenings learns the answers that earlier runs did not see. Otherwise a
// later resend could open a row that this run has opened meanwhile.
func (s *session) finishOpenings(by *actor, matters func(order.Open) bool) error {
	box := s.readOutbox()
	for _, signed := range slices.Concat(box.abandoned, box.sending) {
		if open, is := signed.Body.(order.Open); is && signed.Region == by.region.ID && matters(open) {
			if _, err := s.deliver(by.Client, signed, true); err != nil && string(failureOf(err).Code) != ledger.AlreadyMember.Code() {
				return err
			}
			s.forgetReported()
		}
	}
	return nil
}

// findOpened gives each row the account that was opened for its key, by anyone and from any file.
func (c openCommand) findOpened(s *session, by *actor, listed []*listedMember) error {
	accounts, err := s.accountsByKey(by)
	if err != nil && failureOf(err).Code != client.CodeNotFound {
		return err
	} else if err != nil && !c.Again {
		return failf("a node of %s runs an older version, which cannot say who has an account already. Nothing was opened.", by.region.Name).
			hinting("finish the upgrade, or if every row is a new member, add --again")
	}
	for _, member := range listed {
		if other := member.findAmong(accounts[member.Key]); other != nil && !c.Again {
			return usagef("%s, line %d: %s. Nothing was opened.", c.File, member.line, keyIsTaken(other)).
				hinting("delete the row, or add --again to give it a second account")
		}
	}
	return nil
}

func (s *session) accountsByKey(by *actor) (map[charter.Key][]client.Member, error) {
	accounts := map[charter.Key][]client.Member{}
	for after := ""; ; {
		page, err := by.Members(s.patience(), after)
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

func (s *session) openListed(by *actor, batch []*listedMember) error {
	var members []order.Member
	for _, member := range batch {
		members = append(members, member.Member)
	}
	opened, err := s.open(by, members, "")
	if err != nil {
		return err
	}
	for i, account := range opened {
		batch[i].openedAccount = account
	}
	s.forgetReported() // The region can say again what was opened.
	return s.forgetOtherAccounts(opened)
}

func (s *session) reportListed(listed []*listedMember) error {
	var closed []string
	for _, member := range listed {
		if member.closed {
			closed = append(closed, member.address)
		} else if err := s.reportOpened(member.openedAccount); err != nil {
			return err
		}
	}
	if len(closed) > 0 {
		return failf("some rows were opened before, and have since been closed for good: %s", strings.Join(closed, ", ")).
			hinting(`"islandline account open KEY" gives such a member a new account`)
	}
	return nil
}
