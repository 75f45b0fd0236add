package cli

import (
	"fmt"
	"math"
	"os"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/office/members"
	"kestrelsound.coop/islandline/internal/office/tables"
)

type membersCommand struct {
	Preview previewRollCommand `cmd:"" help:"Show each row's faults, the overdrawn, the total, and how far the members have got."`
	Open    openRollCommand    `cmd:"" help:"As a registrar, open the accounts, under keys that nobody holds."`
	Fund    fundRollCommand    `cmd:"" help:"As a treasurer, propose the opening balances."`
	Approve approveRollCommand `cmd:"" help:"As a second officer, pay them, if they agree with your own copy of the file."`
	Letters rollLettersCommand `cmd:"" help:"Write the letters with which members claim their accounts. You cannot then accept those claims."`
	List    listRollCommand    `cmd:"" help:"Write each member's address and state as CSV."`
}

type rollFile struct {
	File string `arg:"" help:"CSV of all the region's members, with a header: number, name, balance, and optionally phone and postal address."`
}

func (f rollFile) begin(s *session, role keyring.Role, step client.RollStep, number string) (*members.Mover, error) {
	by, err := s.keys.Officer(role)
	if err != nil {
		return nil, err
	}
	m := &members.Mover{Outbox: s.outbox, By: by, Path: f.File, Step: step, Number: number}
	return m, m.Begin()
}

type rollStepFlags struct {
	Roll rollFile `embed:""`
	Yes  bool     `short:"y" help:"Do not ask."`
}

func (f rollStepFlags) confirm(s *session, m *members.Mover, question string, args ...any) error {
	if f.Yes || s.confirm(m.Describe(members.MostRemarks)+fmt.Sprintf(question, args...)) {
		return nil
	}
	return failure.Newf("it was not confirmed. Nothing was changed.").Hinting("a script can add --yes")
}

func reportRoll(s *session, m *members.Mover, outcome string) error {
	return endStep(s, m, m.Plan, "%s%s", m.Describe(members.MostRemarks), outcome)
}

// endStep reports what a step has done, and then fails if it left out a row.
func endStep(s *session, m *members.Mover, result any, format string, args ...any) error {
	if named, is := result.(fields); is && len(m.Plan.LeftOut) > 0 {
		named["left_out"] = m.Plan.LeftOut
	}
	if err := s.report(result, "%s%s", fmt.Sprintf(format, args...), m.DescribeLeftOut()); err != nil || len(m.Plan.LeftOut) == 0 {
		return err
	}
	return failure.Status(failure.Failed)
}

type previewRollCommand struct {
	Roll rollFile `embed:""`
}

func (c previewRollCommand) Run(s *session) error {
	m, err := c.Roll.begin(s, approver, client.RollPreview, "")
	if err != nil {
		return err
	}
	if err := s.report(m.Plan, "%s", m.Describe(math.MaxInt)); err != nil || len(m.Plan.Faults) == 0 {
		return err
	}
	return failure.Usagef("%s has %s. No step can be taken until it has none.", m.Path, describe.Count(len(m.Plan.Faults), "fault"))
}

type openRollCommand rollStepFlags

func (c openRollCommand) Run(s *session) error {
	m, err := c.Roll.begin(s, keyring.Registrar, client.RollOpen, "")
	if err != nil {
		return err
	} else if len(m.Plan.Parts) == 0 {
		return reportRoll(s, m, "Nothing is left to open.")
	}
	if err := rollStepFlags(c).confirm(s, m, "Open these members' accounts in %s?", m.By.Region.Name); err != nil {
		return err
	}
	if err := m.Open(); err != nil {
		return err
	}
	return reportRoll(s, m, `The accounts are open. Next, a treasurer runs "islandline members fund".`)
}

type fundRollCommand rollStepFlags

func (c fundRollCommand) Run(s *session) error {
	m, err := c.Roll.begin(s, keyring.Treasurer, client.RollFund, "")
	if err != nil {
		return err
	}
	due, total, err := m.Due()
	if err != nil {
		return err
	} else if len(due) == 0 {
		return reportRoll(s, m, "No open account is left to fund.")
	}
	if err := rollStepFlags(c).confirm(s, m, "Propose %s from the treasury of %s?", s.Money(total), m.By.Region.Name); err != nil {
		return err
	}
	if err := m.Fund(due); err != nil {
		return err
	}
	return endStep(s, m, fields{"total": total}, `Proposed %s. Within 7 days, another treasurer or a registrar runs "islandline members approve" on her own copy of the file.`, s.Money(total))
}

type approveRollCommand rollStepFlags

func (c approveRollCommand) Run(s *session) error {
	m, err := c.Roll.begin(s, approver, client.RollApprove, "")
	if err != nil {
		return err
	}
	drafts, total, err := m.Agreed()
	if err != nil {
		return err
	} else if len(drafts) == 0 {
		return reportRoll(s, m, "No opening balance awaits approval.")
	}
	if err := rollStepFlags(c).confirm(s, m, "What was proposed agrees with this file. Approve %s from the treasury of %s?", s.Money(total), m.By.Region.Name); err != nil {
		return err
	}
	if err := m.Approve(drafts); err != nil {
		return err
	}
	return endStep(s, m, fields{"total": total}, `Paid %s. Next, a treasurer runs "islandline members letters".`, s.Money(total))
}

type rollLettersCommand struct {
	Roll   rollFile `embed:""`
	Out    string   `short:"o" required:"" placeholder:"DIR" help:"A new folder for the letters, as pages to print from a browser."`
	Number string   `help:"Write only a new letter for this member, which ends her last."`
}

func (c rollLettersCommand) Run(s *session) error {
	if held, _ := os.ReadDir(c.Out); len(held) > 0 {
		return failure.Usagef("%s is not empty, and old letters must not be mixed with new ones", c.Out).Hinting("name a new folder")
	}
	m, err := c.Roll.begin(s, approver, client.RollLetters, c.Number)
	if err != nil {
		return err
	}
	fresh, err := m.WriteLetters(c.Out)
	if err != nil {
		return err
	}
	copies := len(m.Plan.Letters) - fresh
	return endStep(s, m, fields{"letters": fresh, "copies": copies},
		"Wrote %s to %s, and copies of %d that you gave before. Print them from a browser, and then delete the folder: it has the secrets.",
		describe.Count(fresh, "new letter"), c.Out, copies)
}

type listRollCommand struct {
	Roll rollFile `embed:""`
	Out  string   `short:"o" required:"" placeholder:"CSV" help:"A new file."`
}

func (c listRollCommand) Run(s *session) error {
	m, err := c.Roll.begin(s, approver, client.RollList, "")
	if err != nil {
		return err
	}
	rows := [][]string{{"number", "name", "phone", "address", "state"}}
	for _, row := range m.Plan.Rows {
		rows = append(rows, []string{row.Number, row.Name, row.Phone, row.Address, row.State})
	}
	if err := tables.Create(c.Out, rows); err != nil {
		return err
	}
	return s.report(fields{"members": len(m.Plan.Rows)}, "Wrote %s to %s.", describe.Count(len(m.Plan.Rows), "member"), c.Out)
}
