package cli

import (
	"fmt"
	"slices"
	"strings"

	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/office/keyring"
	"kestrelsound.coop/islandline/internal/payback"
)

type historyCommand struct {
	Limit  int           `short:"n" default:"20" help:"How many of the newest lines to show."`
	Before client.Cursor `placeholder:"LINE" xor:"follow" help:"Show only lines before this one."`
	Follow bool          `short:"f" xor:"follow" help:"Go on to show each line as it commits."`
}

func (c historyCommand) Run(s *session) error {
	if c.Limit < 1 {
		return failure.Usagef("--limit is at least 1")
	}
	member, err := s.keys.Member()
	if err != nil {
		return err
	}
	history, err := c.newest(s, member)
	if err != nil {
		return err
	}
	slices.Reverse(history.Lines)
	if !s.JSON {
		fmt.Fprintf(s.stdout, lineLayout+"\n", "line", "time", "", "amount", "balance", "with", "memo")
	}
	var newest client.Cursor
	for _, line := range history.Lines {
		s.reportLine(line)
		newest = line.Cursor()
	}
	if history.OutOfReach {
		fmt.Fprintln(s.Stderr, "An earlier line is in the archive, which is out of reach. The region's operator can connect it.")
		if len(history.Lines) == 0 {
			account, err := member.Account(s.Patience(), member.AccountID)
			if newest = (client.Cursor{Seq: account.Seq, History: account.History}); err != nil {
				return err
			}
		}
	}
	if !c.Follow {
		if history.More && !history.OutOfReach && !s.JSON {
			fmt.Fprintf(s.stdout, "For earlier lines, add --before %s.\n", history.Lines[0].Cursor())
		}
		return nil
	}
	for line, err := range member.FeedFrom(s.Ctx, member.AccountID, newest) {
		if code := client.CodeOf(err); code == client.CodeStaleCursor || code == client.CodeNotFound { // The latter after a rollback.
			fmt.Fprintln(s.Stderr, "The region has been restored or restarted, and may have forgotten lines shown above. This is how the history ends now.")
			return c.Run(s)
		}
		if err != nil {
			return err
		}
		if err := s.reportLine(line); err != nil {
			return err
		}
	}
	return nil
}

// newest returns the lines asked for, newest first, from as many pages as that takes.
func (c historyCommand) newest(s *session, member *keyring.Actor) (all client.HistoryPage, err error) {
	query := client.HistoryQuery{NewestFirst: true, Before: c.Before.Seq, History: c.Before.History, InReach: true}
	for {
		query.Limit = min(c.Limit-len(all.Lines), client.MaxPage)
		found, err := member.History(s.Patience(), member.AccountID, query)
		if err != nil {
			return all, err
		}
		all.Lines = append(all.Lines, found.Lines...)
		all.More, all.OutOfReach = found.More, found.OutOfReach
		if !all.More || all.OutOfReach || len(all.Lines) >= c.Limit {
			return all, nil
		}
		oldest := all.Lines[len(all.Lines)-1]
		query.Before = oldest.Seq
		query.History = oldest.History
	}
}

// The columns have fixed widths, since lines may go on arriving.
const lineLayout = "%6v  %-16s  %-15s %12s %12s  %-20s  %s"

func (s *session) reportLine(line client.Line) error {
	number := s.Charter.Currency.Number
	memo := describe.OneLine(payback.MemoOn(line))
	if line.Name != "" {
		memo = fmt.Sprintf("(%s) %s", describe.OneLine(line.Name), memo)
	}
	if line.Export != nil {
		memo = fmt.Sprintf("[%s] %s", line.Export, memo)
	}
	text := fmt.Sprintf(lineLayout, line.Cursor(), describe.When(line.Time), line.Kind, number(line.Amount), number(line.Balance), s.describe.OtherParty(line), memo)
	return s.report(line, "%s", strings.TrimRight(text, " "))
}
