package backup

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"kestrelsound.coop/islandline/internal/consensus"
)

// A Proof is a node's word that an entry was committed. Nodes that lack the entry elect none of
// themselves, so a thief of the follower's key must not be able to make one.
type Proof struct {
	ClusterID consensus.ClusterID `json:"lineage,omitzero"`
	Index     uint64              `json:"index"`
	Term      uint64              `json:"term"`
	MAC       uint64              `json:"mac"`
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

// prove returns zeros before the region's first order, and if the store has stopped.
func (f *Feed) prove(entry consensus.Cursor) Proof {
	secret, _ := f.books.LastingSecret("islandline committed entry v1")
	if secret == nil {
		return Proof{}
	}
	proof, mac := Proof{ClusterID: entry.ClusterID, Index: entry.Index, Term: entry.Term}, hmac.New(sha256.New, secret)
	mac.Write(proof.Entry().Append(nil))
	proof.MAC = binary.BigEndian.Uint64(mac.Sum(nil))
	return proof
}

// IsGenuine reports whether one of the region's nodes made a proof.
func (f *Feed) IsGenuine(proof Proof) bool { return proof.Index > 0 && f.prove(proof.Entry()) == proof }

// firstRequest is for a follower that no node has yet told which history to follow, as after a blackout.
func (f *Follower) firstRequest() Request {
	histories, _ := f.root.Histories()
	if last := len(histories) - 1; last >= 0 && histories[last].Contradicted == nil {
		return Request{Proof: histories[last].proof, Kept: histories[last].Reached}
	}
	return Request{}
}
