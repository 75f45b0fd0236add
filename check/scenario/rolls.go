package scenario

import (
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/crowd"
	"kestrelsound.coop/islandline/check/promise"
	"kestrelsound.coop/islandline/check/record"
	"kestrelsound.coop/islandline/check/rig"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

// rolls has two offices bring in a growing roll, and an accountant take reports across a midnight, while nodes fail.
func rolls(t *trial) {
	r := t.Regions()[0]
	members, books := t.newRoll(r), t.newAccountant(r, 15*time.Second)
	t.trade(60)
	t.repeatUnderFaults(r, 40*time.Second, 1,
		func(t *trial) {
			t.lengthen(members)
			t.race(members, "open", members.Rows, members.Rows)
			t.complete(members, "open")
			t.correctName(members)
			t.fund(members)
		},
		func(t *trial) { t.takeReports(books) })
	t.adopt(members)
	t.claim(members)
	t.finish()
	books.isCalm = true
	t.takeReports(books)
	t.addUpReports()
}

// rivalRolls has two registrars open files that differ by a row, at the same moment. A restore then forgets an approval and an opening.
func rivalRolls(t *trial) {
	r := t.Regions()[0]
	members := t.newRoll(r)
	t.trade(60)
	t.repeatUnderFaults(r, 10*time.Second, 1, func(t *trial) {
		t.lengthen(members)
		whole, short := t.step(members, 0, "open", members.Rows), t.step(members, 1, "open", members.Rows[:len(members.Rows)-1])
		rig.Together(func() { runToAnAnswer(members.offices[0], whole...) }, func() { runToAnAnswer(members.offices[1], short...) })
		t.complete(members, "open")
		t.fund(members)
	})
	t.stopTrade()

	t.lengthen(members)
	t.complete(members, "open")
	t.complete(members, "fund")
	members.region = t.forget(r, func() {
		t.complete(members, "approve")
		t.lengthen(members)
		t.complete(members, "open")
	})
	for _, office := range members.offices {
		rig.Copy(t.Office().Path("charter"), office.Path(""))
	}
	t.race(members, "open", members.Rows, members.Rows)
	t.complete(members, "open")
	t.fund(members)
	books := t.newAccountant(members.region, 0)
	t.adopt(members)
	t.finish()
	books.isCalm = true
	t.takeReports(books)
}

// A roll is being brought in at two offices, each of which has the officers' keys.
type roll struct {
	*record.Roll
	region  *rig.Region
	offices [2]*rig.Desk
	funded  int // how many of its rows
}

func (t *trial) newRoll(r *rig.Region) *roll {
	l := &roll{Roll: new(record.Roll), region: r}
	for i := range l.offices {
		l.offices[i] = t.NewDesk()
		rig.Copy(t.Office().Path("keys"), l.offices[i].Path(""))
	}
	return l
}

// lengthen adds members to a roll. The first are one too many for an order.
func (t *trial) lengthen(l *roll) {
	count := crowd.Pick(t.Rand, []int{3, 40})
	if len(l.Rows) == 0 {
		count = order.MaxList + 1
	}
	for range count {
		number := len(l.Rows) + 1
		name := crowd.Pick(t.Rand, []string{"Åse Sørlie", "O'Neill, Bo", `Cai "Wren" <b>`, "=Dag", "@Eli; junior"})
		l.Rows = append(l.Rows, &record.Row{
			Number: fmt.Sprint("M-", number), Name: fmt.Sprint(name, " ", number),
			Balances: []charter.Amount{charter.Amount(max(0, t.IntN(90000)-9000))},
		})
	}
}

// saveRoll writes some rows with their latest balances, sorted and saved in a way of its own.
func (t *trial) saveRoll(rows []*record.Row) (file string) {
	var text strings.Builder
	text.WriteString(crowd.Pick(t.Rand, []string{"", "\ufeff", "Members at the end of the year\n\n"}))
	table := csv.NewWriter(&text)
	table.UseCRLF = t.IntN(2) == 0
	point := "."
	if t.IntN(2) == 0 {
		table.Comma, point = ';', ","
	}
	cells := [][]string{{"Member number", "Name", "Balance"}}
	for _, i := range t.Perm(len(rows)) {
		row := rows[i]
		cells = append(cells, []string{row.Number, row.Name, strings.Replace(decimal(row.Balances[len(row.Balances)-1]), ".", point, 1)})
	}
	rig.Must(table.WriteAll(cells))
	file = t.NewFile("members")
	rig.Must(os.WriteFile(file, []byte(text.String()), 0o600))
	return file
}

// step returns the command by which one office takes a step.
func (t *trial) step(l *roll, office int, step string, rows []*record.Row) []string {
	officer := []string{"-registrar", "-registrar-2"}[office]
	if step == "fund" {
		officer = "-treasurer"
	}
	return []string{"members", step, t.saveRoll(rows), "--yes", "--as", l.region.Name + officer}
}

// race has both offices take a step at once, each with its own file, and often be cut short.
func (t *trial) race(l *roll, step string, first, second []*record.Row) {
	for range 2 {
		here, there := t.step(l, 0, step, first), t.step(l, 1, step, second)
		t.together(func(t *trial) { t.cutShort(l.offices[0], here...) }, func(t *trial) { t.cutShort(l.offices[1], there...) })
	}
}

// attempt has either office take a step, which may be refused.
func (t *trial) attempt(l *roll, step string, rows []*record.Row) record.Command {
	office := t.IntN(2)
	return runToAnAnswer(l.offices[office], t.step(l, office, step, rows)...)
}

// complete demands that a step succeeds, whatever became of the runs before it.
func (t *trial) complete(l *roll, step string) {
	last := t.attempt(l, step, l.Rows)
	t.Record.Expect(promise.Rolls, last.Exit == record.ExitDone, "%s could not be finished: %v; %s", step, last, last.Stderr)
}

// correctName closes the newest member's account, and has both offices open another under her full name.
func (t *trial) correctName(l *roll) {
	row := l.Rows[len(l.Rows)-1]
	for _, listed := range t.membersOf(l.region) {
		if listed.Name == row.Name {
			address, err := t.Charter().ParseAddress(listed.Address)
			rig.Must(err)
			t.crowd.Visit(l.region).Close(address)
		}
	}
	row.Misnamed, row.Name = row.Name, row.Name+" of Voe"
	t.race(l, "open", l.Rows, l.Rows)
	t.complete(l, "open")
}

// fund pays the newest members' balances. These are sometimes corrected meanwhile, and always afterwards.
func (t *trial) fund(l *roll) {
	old := raised(l.Rows, 0)
	corrected := t.IntN(2) == 0
	if corrected {
		for _, row := range l.Rows[l.funded:] {
			if row.Balances[0] > 0 {
				row.Balances = append(row.Balances, row.Balances[0]+1)
			}
		}
	}
	t.race(l, "fund", old, l.Rows)
	t.together(func(t *trial) { t.race(l, "approve", old, l.Rows) }, func(t *trial) { t.race(l, "fund", l.Rows, old) })
	if corrected {
		t.declineAll(l.region)
	}
	t.approveWhatIsProposed(l)
	t.complete(l, "fund")
	t.complete(l, "approve")
	l.funded = len(l.Rows)

	for _, office := range l.offices {
		runToAnAnswer(office, "resend")
	}
	late := raised(l.Rows, 7)
	t.attempt(l, "fund", late)
	t.attempt(l, "approve", late)
}

// raised copies some rows, and adds to each balance that is not zero.
func raised(rows []*record.Row, by charter.Amount) (copies []*record.Row) {
	for _, row := range rows {
		balance := row.Balances[len(row.Balances)-1]
		if balance > 0 {
			balance += by
		}
		copies = append(copies, &record.Row{Number: row.Number, Name: row.Name, Balances: []charter.Amount{balance}})
	}
	return copies
}

func (t *trial) declineAll(r *rig.Region) {
	for _, proposal := range t.proposals(r) {
		if proposal.State == "waiting" {
			runToAnAnswer(t.Office(), "approval", "decline", fmt.Sprint(proposal.Number), "--as", r.Name+"-registrar")
		}
	}
}

// adopt ends trade, lists the accounts to which the crowd has no key, and has a registrar put on record that she will read each.
func (t *trial) adopt(l *roll) {
	t.stopTrade()
	v := t.crowd.Visit(l.region)
	registrar := crowd.Member{Address: v.Town.Treasury.Address, Secret: l.region.Registrar}
	var notes []*crowd.Sent
	for _, listed := range t.membersOf(l.region) {
		address, err := t.Charter().ParseAddress(listed.Address)
		rig.Must(err)
		if _, known := t.Record.FirstKeys[address]; known {
			continue
		}
		member := crowd.Member{Address: address, Secret: registrar.Secret}
		v.Town.Adopt(member)
		if listed.Name != crowd.Newcomer {
			l.Accounts = append(l.Accounts, address)
		}
		notes = append(notes, v.Sign(registrar, order.Note{Errand: order.Statement, Account: address.Account, Text: "an audit"}))
		if i := slices.IndexFunc(l.Rows, func(row *record.Row) bool { return row.Name == listed.Name }); i >= 0 {
			for _, balance := range l.Rows[i].Balances {
				t.newErrand(promise.Rolls, v.Town.Treasury, member, balance, "")
			}
		}
	}
	for some := range slices.Chunk(notes, 100) {
		v.InsistOnAll(some)
	}
	record.Add(t.Record, &t.Record.Rolls, l.Roll)
}

func (t *trial) membersOf(r *rig.Region) (members []client.Member) {
	for after := ""; ; {
		var page client.MemberPage
		if !rig.Within(patience, func() bool {
			return crowd.Pick(t.Rand, r.Machines()).Ask(crowd.Patience, rig.Request{Path: "/v1/registry/members?after=" + after, As: r.Registrar}).Into(&page)
		}) {
			rig.Fail("the members cannot be listed")
		}
		if members, after = append(members, page.Members...), page.Next; after == "" {
			return members
		}
	}
}

// claim has a few members come for their accounts, while nodes are killed.
func (t *trial) claim(l *roll) {
	t.together(func(t *trial) { t.killSome(l.region) }, func(t *trial) {
		for _, i := range t.Perm(len(l.Accounts))[:4] {
			member := crowd.Member{Address: l.Accounts[i], Secret: l.region.Registrar}
			if t.summaryOf(l.region, member).Balance > 0 {
				t.handOver(member, promise.Rolls)
			}
		}
	})
}
