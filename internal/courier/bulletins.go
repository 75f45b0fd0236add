package courier

import (
	"context"
	"sync"
	"time"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/alarm/health"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// kindBulletin carries health reports. It goes among a link's other messages, or is a whole call.
	kindBulletin = 0x81
	// reportsAtOnce bounds a bulletin between regions. It is 2 KB as a rule, so no parcel waits long behind one,
	// and at [hellosPerSecond] a peer can spend a fiftieth of a core on their signatures.
	reportsAtOnce    = 16
	maxBulletinBytes = 64 + reportsAtOnce*(2+health.MaxBytes)
)

var (
	betweenSiblings = limits{kindBulletin: health.MaxSealedBytes}
	inDistress      = limits{kindBulletin: maxBulletinBytes}
)

// A bulletin has some reports. One that answers a sibling also says how its node is.
type bulletin struct {
	health.Condition
	reports [][]byte
}

func (b bulletin) encode() []byte {
	body := appendList(wire.AppendBool(nil, b.Ready), b.Alarms, func(to []byte, code string) []byte { return wire.AppendBytes(to, []byte(code)) })
	return appendList(body, b.reports, wire.AppendBytes)
}

func parseBulletin(body []byte, mostReports int) (b bulletin, err error) {
	r := wire.NewReader(body)
	b.Ready = r.Bool()
	b.Alarms = readList(r, func() string { return string(r.Bytes(health.MaxBytes)) })
	for range r.Count(mostReports) {
		b.reports = append(b.reports, r.Bytes(health.MaxBytes))
	}
	return b, r.Close()
}

// takeBulletin returns the other end's condition.
func (c *Courier) takeBulletin(body []byte, mostReports int) (health.Condition, error) {
	b, err := parseBulletin(body, mostReports)
	if err == nil {
		c.takeReports(b.reports)
	}
	return b.Condition, err
}

// askSiblings returns the conditions of those that answer. Each is given this node's reports, and gives its own.
func (c *Courier) askSiblings(ctx context.Context, patience time.Duration) (answered []health.Condition) {
	var mu sync.Mutex
	ours := bulletin{reports: c.heldReports()}.encode()
	c.callSiblings(ctx, patience, func(line *line) {
		if condition, err := c.askSibling(line, ours); err == nil {
			mu.Lock()
			defer mu.Unlock()
			answered = append(answered, condition)
		}
	})
	return answered
}

func (c *Courier) askSibling(line *line, ours []byte) (health.Condition, error) {
	if err := writeMessage(line, kindBulletin, ours); err != nil {
		return health.Condition{}, err
	}
	_, theirs, err := readMessage(line, betweenSiblings)
	if err != nil {
		return health.Condition{}, err
	}
	return c.takeBulletin(theirs, maxListed)
}

// answerSibling takes the caller's reports before it answers, so that an unload returns with every node informed.
func (c *Courier) answerSibling(line *line) error {
	defer time.AfterFunc(leastPatience, line.hangUp).Stop()
	_, body, err := readMessage(line, betweenSiblings)
	if err == nil {
		_, err = c.takeBulletin(body, maxListed)
	}
	if err != nil {
		return err
	}
	ours := bulletin{reports: c.heldReports()}
	if condition := c.reports.condition.Load(); condition != nil {
		ours.Condition = (*condition)()
	}
	return writeMessage(line, kindBulletin, ours.encode())
}

// answerDistress serves a node whose region has no leader. Any node does, so the caller need not look for one.
func (c *Courier) answerDistress(line *line) error {
	defer time.AfterFunc(leastPatience, line.hangUp).Stop()
	if line.region == nil || c.node.Pauses().Covers(line.region.ID) {
		return errStranger
	}
	_, body, err := readMessage(line, inDistress)
	if err == nil {
		_, err = c.takeBulletin(body, 1)
	}
	if err != nil {
		return err
	}
	return writeMessage(line, kindReceipt, encodeReceipt(cargo.Delivery{}))
}
