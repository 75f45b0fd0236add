package members

import (
	"fmt"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/ledger"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sheet/roll"
	"kestrelsound.coop/islandline/order"
)

// mostRounds is one for accounts and one for their cards, and as many again for each of two other desks.
const mostRounds = 6

// Open sends a plan's orders, and plans again, until none is left.
func (m *Mover) Open() error {
	for round := 0; len(m.Plan.Parts) > 0; round++ {
		if round == mostRounds {
			return failure.Newf("another registrar seems to be running a different file").Hinting("agree on one, and run it again")
		}
		if err := m.openRound(); err != nil {
			return err
		}
		if err := m.replan(); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mover) openRound() error {
	parts, _, err := m.parts(order.KindOpen, order.KindFileCards, order.KindClose)
	if err != nil {
		return err
	}
	doing := "Opening accounts"
	if parts[0].Kind() != order.KindOpen {
		doing = "Filing cards"
	}
	return m.each(doing, len(parts), func(i int) error {
		err := m.SendPart(m.By, parts[i])
		if code := string(client.CodeOf(err)); code == ledger.AlreadyMember.Code() || code == ledger.AccountClosed.Code() {
			return nil // Another desk got there first.
		}
		return err
	})
}

// Due returns the drafts that a plan would have a treasurer propose.
func (m *Mover) Due() ([]order.Body, charter.Amount, error) { return m.parts(order.KindPayRun) }

// Fund proposes them.
func (m *Mover) Fund(due []order.Body) error {
	return m.each("Proposing", len(due), func(i int) error {
		_, err := m.Propose(m.By, fmt.Sprintf("Opening balances %d of %d", i+1, len(due)), due[i:i+1])
		return err
	})
}

// Agreed returns the proposed drafts that agree with the file.
func (m *Mover) Agreed() (drafts []*order.Signed, total charter.Amount, err error) {
	for _, offered := range m.Plan.Drafts {
		draft, err := order.Parse(offered)
		if err != nil || draft.CheckFor(m.Charter.Network, m.By.Region.ID) != nil {
			return nil, 0, errForeignOrder
		}
		if run, is := draft.Body.(order.PayRun); !is || run.Run != roll.Run {
			return nil, 0, errForeignOrder
		}
		drafts = append(drafts, draft)
		total += order.Commits(draft.Body)
	}
	return drafts, total, nil
}

// Approve countersigns and sends them.
func (m *Mover) Approve(drafts []*order.Signed) error {
	return m.each("Paying", len(drafts), func(i int) error {
		drafts[i].Countersign(m.By.Key.Secret)
		_, err := m.By.Submit(m.Patience(), drafts[i])
		return err
	})
}
