package scenario

import (
	"encoding/json"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// A service is a command that runs until it is killed.
type service struct {
	desk *rig.Desk
	args []string
	job  *rig.Job
}

func serve(desk *rig.Desk, args ...string) *service {
	return &service{desk, args, desk.Start(args...)}
}

func (s *service) kill() {
	if s.job != nil {
		s.job.Signal(syscall.SIGKILL)
		s.job.Wait()
		s.job = nil
	}
}

func (s *service) restart() {
	s.kill()
	s.job = s.desk.Start(s.args...)
}

// runToAnAnswer runs a command again for as long as it fails for want of the region, or asks for a resend first.
func runToAnAnswer(desk *rig.Desk, args ...string) (last record.Command) {
	if !rig.Within(2*patience, func() bool {
		last = desk.Start(args...).Wait()
		if last.Exit == record.ExitUsage && strings.Contains(last.Stderr, `run "islandline resend"`) {
			desk.Start("resend").Wait()
			return false
		}
		return last.Exit != record.ExitBusy && last.Exit != record.ExitUnknown
	}) {
		rig.Fail("a command never got its answer: %v", last)
	}
	return last
}

// succeed runs a command that must succeed, and returns what it prints.
func succeed(desk *rig.Desk, args ...string) string {
	command := runToAnAnswer(desk, args...)
	if command.Exit != record.ExitDone {
		rig.Fail("%v", command)
	}
	return command.Stdout
}

// reportOf is succeed, and reads what the command prints with --json.
func reportOf(desk *rig.Desk, into any, args ...string) {
	rig.Must(json.Unmarshal([]byte(succeed(desk, append(args, "--json")...)), into))
}

// cutShort runs a command that is impatient, and is often killed.
func (t *trial) cutShort(desk *rig.Desk, args ...string) record.Command {
	job := desk.Start(slices.Concat(args, []string{"--timeout", crowd.Pick(t.Rand, []string{"300ms", "1s", "6s"})})...)
	if t.IntN(3) > 0 {
		t.wait(0, crowd.Pick(t.Rand, []float64{0.05, 0.15, 0.5}))
		job.Signal(syscall.SIGKILL)
	}
	return job.Wait()
}

// deskFor returns a new computer whose key may spend a member's account.
func (t *trial) deskFor(member crowd.Member) *rig.Desk {
	desk, v := t.NewDesk(), t.crowd.Visit(t.regionOf(member))
	v.Must(v.Sign(member, order.AddKey{Key: desk.Key}))
	return desk
}

// newErrand puts on the record a payment that a program is about to be asked for.
func (t *trial) newErrand(promised int, payer, payee crowd.Member, amount charter.Amount, memo string) *record.Errand {
	errand := &record.Errand{Promise: promised, Payer: payer.Address, Share: record.Share{To: payee.Address, Amount: amount}, Memo: memo}
	record.Add(t.Record, &t.Record.Errands, errand)
	return errand
}

// anyPayee returns one of the rich of any region.
func (t *trial) anyPayee() crowd.Member {
	return crowd.Pick(t.Rand, t.crowd.Towns[crowd.Pick(t.Rand, t.Regions()).ID].Rich)
}

func (t *trial) written(member crowd.Member) string { return t.Charter().FormatAddress(member.Address) }

// awaitLine returns the newest of a member's last hundred lines that moved a sum, once there is one.
func (t *trial) awaitLine(member crowd.Member, amount charter.Amount) client.Line {
	v := t.crowd.Visit(t.regionOf(member))
	request := rig.Request{Path: "/v1/accounts/" + t.written(member) + "/history?newest_first=true&limit=100", As: member.Secret}
	var page client.HistoryPage
	var at int
	if !rig.Within(patience, func() bool {
		page = client.HistoryPage{}
		v.AnyMachine().Ask(time.Second, request).Into(&page)
		at = slices.IndexFunc(page.Lines, func(l client.Line) bool { return l.Amount == amount })
		return at >= 0
	}) {
		rig.Fail("%s never had a line of %d", t.written(member), amount)
	}
	return page.Lines[at]
}
