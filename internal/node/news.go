package node

import (
	"encoding/binary"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/wire"
)

// A node that was away while a peer arrived, or changed its key, refuses that
// peer, who may be the only one that could tell it so. Amendments are public and
// verify alone, so nodes that do not hear each other swap them as strangers.
//
// News is the number of amendments that its sender knows, and then some of those
// that the other end lacks, each after its length.

// maxNewsBytes bounds what a stranger can make a node read, check or send at once.
const maxNewsBytes = 2 * charter.MaxAmendmentBytes

// Unheard returns the peers to swap news with: those that consensus does not hear,
// or all of them if this node is not ready, since it may be the one not heard.
func (d *Directory) Unheard(status consensus.Status) (unheard []*charter.Node) {
	newest := d.Newest()
	ids := droppedBy(newest, d.replica.Region())
	for _, node := range newest.Region(d.replica.Region()).Nodes {
		ids = append(ids, node.ID)
	}
	for _, id := range ids {
		heard := slices.ContainsFunc(status.Peers, func(p consensus.PeerStatus) bool { return p.ID == consensus.NodeID(id) && p.Heard })
		peer := d.Find(id)
		if peer != nil && id != d.replica.ID() && !(heard && status.Ready) {
			unheard = append(unheard, peer)
		}
	}
	return unheard
}

// SwapNews brings this node and another up to date with each other, as far as two
// questions can. The other end answers each with AnswerNews.
func (d *Directory) SwapNews(ask func(news []byte) ([]byte, error)) error {
	answer, err := ask(binary.AppendUvarint(nil, d.Newest().Number))
	if err != nil {
		return err
	}
	theirs, err := d.learn(answer)
	if err != nil || theirs >= d.Newest().Number {
		return err
	}
	_, err = ask(d.newsFor(theirs))
	return err
}

// AnswerNews takes anyone's news, and returns what they lack.
func (d *Directory) AnswerNews(news []byte) ([]byte, error) {
	theirs, err := d.learn(news)
	if err != nil {
		return nil, err
	}
	return d.newsFor(theirs), nil
}

// learn returns how many amendments the sender knows.
func (d *Directory) learn(news []byte) (theirs uint64, err error) {
	r := wire.NewReader(news)
	theirs = r.Uvarint()
	for r.Len() > 0 {
		if err := d.amend(r.Bytes(charter.MaxAmendmentBytes)); err != nil {
			return 0, err
		}
	}
	return theirs, r.Close()
}

// amend verifies outside the lock, which every new connection needs.
func (d *Directory) amend(amendment []byte) error {
	before := d.Newest()
	amended, err := before.Amend(amendment)
	if errors.Is(err, charter.ErrAlreadyAmended) {
		return nil
	} else if err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current().Hash() == before.Hash() {
		d.newest = amended
		d.heard = append(d.heard, slices.Clone(amendment))
	}
	return nil
}

func (d *Directory) newsFor(theirs uint64) []byte {
	d.mu.Lock()
	known := d.current().Number
	amendments := d.heard
	d.mu.Unlock()
	news := binary.AppendUvarint(nil, known)
	if theirs >= known {
		return news
	}
	if inLedger := known - uint64(len(amendments)); theirs < inLedger {
		applied := d.replica.Amendments()
		if uint64(len(applied)) < inLedger {
			return news
		}
		amendments = slices.Concat(applied[:inLedger], amendments)
	}
	for _, amendment := range amendments[uint64(len(amendments))-(known-theirs):] {
		longer := wire.AppendBytes(news, amendment)
		if len(longer) > maxNewsBytes {
			break
		}
		news = longer
	}
	return news
}
