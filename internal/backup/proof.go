package backup

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/store"
)

// A Proof is a node's word that an entry was committed. Nodes that lack the entry elect none of
// themselves, so a thief of the follower's key must not be able to make one.
type Proof struct {
	ClusterID consensus.ClusterID `json:"lineage,omitzero"`
	Index     uint64              `json:"index"`
	Term      uint64              `json:"term"`
	MAC       uint64              `json:"mac"`
	// HashMAC vouches for the entry's hash too, from level 4.
	HashMAC uint64 `json:"hash_mac,omitempty"`
}

// Entry returns the one that the proof names.
func (p Proof) Entry() consensus.Cursor {
	return consensus.Cursor{ClusterID: p.ClusterID, Index: p.Index, Term: p.Term}
}

// ProvedEntry returns the entry of the request's proof, with its hash if that is given. Another history may have the same term and index.
func (r Request) ProvedEntry() consensus.Cursor {
	if last := cmp.Or(r.Kept, r.Head); last.Matches(r.Proof.Entry()) {
		return last
	}
	return r.Proof.Entry()
}

// entryMAC returns zero before the region's first order, and if the store has stopped.
func entryMAC(books *store.Store, entry consensus.Cursor) uint64 {
	secret, _ := books.LastingSecret("islandline committed entry v1")
	if secret == nil {
		return 0
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(entry.Append(nil))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

func (p Proof) entryWithHash(hash uint64) consensus.Cursor {
	entry := p.Entry()
	entry.Hash = hash
	return entry
}

// ProveHashes has every later Proof bear a HashMAC.
func (f *Feed) ProveHashes() { f.provesHashes.Store(true) }

// prove returns zeros where entryMAC does.
func (f *Feed) prove(entry consensus.Cursor) Proof {
	proof := Proof{ClusterID: entry.ClusterID, Index: entry.Index, Term: entry.Term}
	if proof.MAC = entryMAC(f.books, proof.Entry()); proof.MAC == 0 {
		return Proof{}
	}
	if f.provesHashes.Load() {
		proof.HashMAC = entryMAC(f.books, proof.entryWithHash(entry.Hash))
	}
	return proof
}

// IsGenuine reports whether one of the region's nodes made a proof.
func (f *Feed) IsGenuine(proof Proof) bool {
	_, genuine := VouchedEntry(f.books, Request{Proof: proof})
	return genuine
}

// VouchedEntry returns as much of a request's ProvedEntry as a node of the region has vouched for.
func VouchedEntry(books *store.Store, asked Request) (entry consensus.Cursor, genuine bool) {
	proof := asked.Proof
	if proof.Index == 0 || proof.MAC == 0 || proof.MAC != entryMAC(books, proof.Entry()) {
		return entry, false
	}
	if entry = proof.entryWithHash(asked.ProvedEntry().Hash); proof.HashMAC == entryMAC(books, entry) {
		return entry, true
	}
	return proof.Entry(), true
}

// firstRequest is for a follower that no node has yet told which history to follow, as after a blackout.
func (f *Follower) firstRequest() Request {
	histories, _ := f.root.Histories()
	if last := len(histories) - 1; last >= 0 && histories[last].Contradicted == nil {
		return Request{Proof: histories[last].proof, Kept: histories[last].Reached}
	}
	return Request{}
}
