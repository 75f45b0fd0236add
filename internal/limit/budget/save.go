package budget

import (
	"encoding/binary"
	"errors"
	"math"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A debt is saved when it is charged, with the time of its last refill, so that refills write
// nothing. The small spending of an account that owes nothing is not saved: that would add a
// write to every payment, for a 512th of a share.

// maxSavedKeys only bounds what a damaged record can allocate.
const maxSavedKeys = 1 << 20

// Save gives out a record for each holder whose debts were charged since the last call, and a
// nil one for each that owes nothing any more. What all have written together has the empty key.
// It must be called as Charge is.
func (m *Meter) Save(put func(key, record []byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for who := range m.unsaved {
		key := append(binary.BigEndian.AppendUint32(nil, uint32(who.account)), who.officer[:]...)
		if d := m.debtors[who]; d != nil {
			put(key, d.append(binary.AppendVarint(nil, m.smallUntilOf(who.account))))
		} else {
			put(key, nil)
		}
	}
	clear(m.unsaved)
	if m.heavyUnsaved {
		put(nil, m.heavy.append(nil))
		m.heavyUnsaved = false
	}
	if m.crowd.unsaved >= unsavedBytes {
		put([]byte(crowdKey), m.crowd.written.append(nil))
		m.crowd.unsaved = 0
	}
}

func (d *debtor) append(to []byte) []byte {
	to = binary.AppendUvarint(to, uint64(d.times))
	to = binary.AppendVarint(to, d.refilledAt)
	to = binary.AppendUvarint(to, uint64(len(d.keys)))
	for _, debt := range d.keys {
		to = append(to, debt.key[:]...)
		to = binary.BigEndian.AppendUint64(to, math.Float64bits(debt.owed[Accepted]))
		to = binary.BigEndian.AppendUint64(to, math.Float64bits(debt.owed[Refused]))
	}
	return to
}

// Reset forgets all debts, before others are loaded. It must be called as Charge is.
func (m *Meter) Reset() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.debtors)
	clear(m.unsaved)
	m.refilledAt = 0
	m.heavy = decayingSum{}
	m.crowd = crowd{}
}

// Load takes back a record that Save gave out. Advance is due after the last.
func (m *Meter) Load(key, record []byte) error {
	switch string(key) {
	case "":
		return m.loadSum(&m.heavy, record)
	case crowdKey:
		return m.loadSum(&m.crowd.written, record)
	}
	name, r := wire.NewReader(key), wire.NewReader(record)
	who := holder{account: charter.AccountID(name.Uint32())}
	name.Fill(who.officer[:])
	smallUntil := r.Varint()
	d := &debtor{times: int(r.Uvarint()), refilledAt: r.Varint()}
	for range r.Count(maxSavedKeys) {
		var debt keyDebt
		r.Fill(debt.key[:])
		debt.owed = shares{math.Float64frombits(r.Uint64()), math.Float64frombits(r.Uint64())}
		d.keys = append(d.keys, debt)
	}
	if err := errors.Join(name.Close(), r.Close()); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.debtors[who] = d
	m.setSmallUntil(who.account, smallUntil)
	return nil
}

func (m *Meter) loadSum(into *decayingSum, record []byte) error {
	r := wire.NewReader(record)
	sum := readDecayingSum(r)
	if err := r.Close(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	*into = sum
	return nil
}

// Save gives out a record for each peer that was charged since the last call.
func (p *Peers) Save(put func(key, record []byte)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for peer, debt := range p.debts {
		if !debt.unsaved {
			continue
		}
		debt.unsaved = false
		key := binary.BigEndian.AppendUint16(nil, uint16(peer.Region))
		record := binary.AppendVarint(nil, debt.refilledAt)
		for _, bytes := range debt.bytes {
			record = binary.AppendVarint(record, bytes)
		}
		put(binary.BigEndian.AppendUint32(key, peer.Epoch), debt.lately.append(record))
	}
}

// Reset forgets all debts, before others are loaded.
func (p *Peers) Reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.debts)
}

// Load takes back a record that Save gave out.
func (p *Peers) Load(key, record []byte) error {
	name, r := wire.NewReader(key), wire.NewReader(record)
	peer := Peer{Region: charter.RegionID(name.Uint16()), Epoch: name.Uint32()}
	debt := &peerDebt{refilledAt: r.Varint()}
	for i := range debt.bytes {
		debt.bytes[i] = r.Varint()
	}
	if r.Len() > 0 { // The record of an older version ends here.
		debt.lately = readDecayingSum(r)
	}
	if err := errors.Join(name.Close(), r.Close()); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.debts == nil {
		p.debts = make(map[Peer]*peerDebt)
	}
	p.debts[peer] = debt
	return nil
}
