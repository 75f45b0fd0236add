package health

import (
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

const (
	// MaxBytes has room for sixteen alarms of the usual length. Two hundred such reports are 100 KB.
	MaxBytes = 512
	// SilentAfter lets a region with one satellite window a day go unheard until the next.
	SilentAfter = 24 * time.Hour
	// mostAhead is far more than two regions' times differ while their clocks raise no alarm.
	mostAhead = time.Hour

	domain         = "islandline health v1\x00"
	signatureBytes = len(charter.Signature{})
)

var (
	// ErrForged means that no node which now has a seat in that region signed those bytes.
	ErrForged = errors.New("not a report of any region's present nodes")
	// ErrAhead keeps out a report that would outrank all the true ones until its date.
	ErrAhead = errors.New("the report is dated in the future")
	// ErrTooEarly means that some region may still run a program that knows no reports.
	ErrTooEarly = errors.New("regions report their health only once the network has switched to level 4")
)

// A code goes to terminals, pages and metrics as it is.
var wellFormed = regexp.MustCompile(`^[a-z0-9_]{1,40}$`)

// A Report says how a region stood at one moment.
type Report struct {
	Region charter.RegionID
	Epoch  uint32
	Node   charter.NodeID
	Made   charter.Time
	Ready  uint8   // nodes that can answer members
	Alarms []Alarm // the most urgent first
}

// An Alarm is raised on at least one of the region's nodes.
type Alarm struct {
	Code  string
	Since charter.Time
}

// Silent reports whether a region's newest report is too old to go by. Made is zero if there is none.
func Silent(made, now charter.Time) bool {
	return made == 0 || now-made > charter.Time(SilentAfter.Milliseconds()) || isAhead(made, now)
}

func isAhead(made, now charter.Time) bool { return made > now+charter.Time(mostAhead.Milliseconds()) }

// Sign returns a report under the region's present epoch, with as many of its first alarms as fit.
func Sign(network *charter.Charter, report Report, keys *charter.NodeKeys) ([]byte, error) {
	if network.NetworkLevel() < charter.GateHealth {
		return nil, ErrTooEarly
	}
	region := network.Region(report.Region)
	if region == nil || region.Node(report.Node) == nil {
		return nil, fmt.Errorf("the charter has no node %d in region %d", report.Node, report.Region)
	}
	secret := keys.CheckpointSecret(region.Node(report.Node).CheckpointKey)
	if secret == nil {
		return nil, fmt.Errorf("node %d lacks the checkpoint key that the charter names", report.Node)
	}
	report.Epoch, report.Ready = region.Epoch, min(report.Ready, charter.RegionSize)
	text := report.fitted().text()
	signature := secret.Sign(append(contextOf(network), text...))
	return append(text, signature[:]...), nil
}

// fitted leaves out the alarms that a reader would refuse, and those from the first that has no room.
func (r Report) fitted() Report {
	all := r.Alarms
	r.Alarms = nil
	for _, alarm := range all {
		if !r.admits(alarm.Code) {
			continue
		}
		if r.Alarms = append(r.Alarms, alarm); len(r.text())+signatureBytes > MaxBytes {
			r.Alarms = r.Alarms[:len(r.Alarms)-1]
			break
		}
	}
	return r
}

func (r Report) admits(code string) bool {
	return wellFormed.MatchString(code) && !slices.ContainsFunc(r.Alarms, func(alarm Alarm) bool { return alarm.Code == code })
}

func contextOf(network *charter.Charter) []byte { return append([]byte(domain), network.Network[:]...) }

func (r Report) text() []byte {
	text := binary.BigEndian.AppendUint16(nil, uint16(r.Region))
	text = binary.AppendUvarint(binary.BigEndian.AppendUint32(text, r.Epoch), uint64(r.Node))
	text = append(binary.BigEndian.AppendUint64(text, uint64(r.Made)), r.Ready)
	text = binary.AppendUvarint(text, uint64(len(r.Alarms)))
	for _, alarm := range r.Alarms {
		text = binary.BigEndian.AppendUint64(wire.AppendBytes(text, []byte(alarm.Code)), uint64(alarm.Since))
	}
	return text
}

// parse checks no signature.
func parse(raw []byte) (Report, error) {
	if len(raw) < signatureBytes || len(raw) > MaxBytes {
		return Report{}, fmt.Errorf("%w: it has %d bytes", ErrForged, len(raw))
	}
	r := wire.NewReader(raw[:len(raw)-signatureBytes])
	report := Report{Region: charter.RegionID(r.Uint16()), Epoch: r.Uint32(), Node: charter.NodeID(r.Uvarint()), Made: charter.Time(r.Uint64()), Ready: r.Byte()}
	for range r.Count(MaxBytes) {
		alarm := Alarm{string(r.Bytes(MaxBytes)), charter.Time(r.Uint64())}
		if !report.admits(alarm.Code) {
			r.Fail("a code is malformed or repeated")
			break
		}
		report.Alarms = append(report.Alarms, alarm)
	}
	if report.Ready > charter.RegionSize || report.Made <= 0 {
		r.Fail("%d nodes are ready at %d", report.Ready, report.Made)
	}
	if err := r.Close(); err != nil {
		return Report{}, fmt.Errorf("%w: %w", ErrForged, err)
	}
	return report, nil
}

// signer returns the key that a report must be signed with, if there is one that is still believed.
func (r Report) signer(network *charter.Charter) (key charter.Key, believed bool) {
	region := network.Region(r.Region)
	if region == nil || region.Node(r.Node) == nil || r.Epoch < region.FirstEpoch {
		return key, false
	}
	for _, node := range region.NodesAt(r.Epoch) {
		if node.ID == r.Node {
			return node.CheckpointKey, true
		}
	}
	return key, false
}
