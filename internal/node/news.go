package node

import (
	"encoding/binary"
	"errors"
	"math"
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
// that the other end lacks, each after its length. Its region's standing swaps come last.

// maxNewsBytes bounds what a stranger can make a node read, check or send at once.
const maxNewsBytes = 2 * charter.MaxAmendmentBytes

// Unheard returns the peers to swap news with: those that consensus does not hear,
// or all of them if this node is not ready, since it may be the one not heard.
func (d *Directory) Unheard(status consensus.Status) (unheard []*charter.Node) {
	newest := d.Newest()
	ids := d.droppedBy(newest)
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
	answer, err := ask(d.newsFor(math.MaxUint64))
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
	theirs, documents, err := readNews(news)
	for i := 0; i < len(documents) && err == nil; i++ {
		err = d.take(documents[i])
	}
	return theirs, err
}

func readNews(news []byte) (known uint64, documents [][]byte, err error) {
	r, swaps := wire.NewReader(news), 0
	known = r.Uvarint()
	for r.Len() > 0 && r.Err() == nil {
		document := r.Bytes(charter.MaxAmendmentBytes)
		if charter.IsSwap(document) {
			if swaps++; swaps > charter.MaxSwaps {
				r.Fail("too many swaps")
			}
		}
		documents = append(documents, document)
	}
	if err := r.Close(); err != nil {
		return 0, nil, err
	}
	return known, documents, nil
}

// take verifies an amendment or a swap outside the lock, which every new connection needs.
func (d *Directory) take(document []byte) error {
	before, isSwap := d.Newest(), charter.IsSwap(document)
	next, err := before.Amend(document)
	if isSwap {
		next, err = before.WithSwaps([][]byte{document}), nil // It may be of an earlier or a later charter than this.
	}
	if errors.Is(err, charter.ErrAlreadyAmended) {
		return nil
	} else if err != nil {
		return err
	}
	home := d.replica.Region()
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.current() != before: // It is sent again.
	case !isSwap:
		d.newest, d.heard = next, append(d.heard, slices.Clone(document))
	case next.Region(home).Epoch > before.Region(home).Epoch:
		d.newest = next
	}
	return nil
}

func (d *Directory) newsFor(theirs uint64) []byte {
	d.mu.Lock()
	newest, amendments := d.current(), d.heard
	d.mu.Unlock()
	news := binary.AppendUvarint(nil, newest.Number)
	for _, document := range slices.Concat(d.amendmentsAfter(theirs, newest.Number, amendments), standingSwaps(newest, d.replica.Region())) {
		longer := wire.AppendBytes(news, document)
		if len(longer) > maxNewsBytes {
			break
		}
		news = longer
	}
	return news
}

// amendmentsAfter returns those from one number up to another. heard are the last of them, and the ledger has the rest.
func (d *Directory) amendmentsAfter(theirs, known uint64, heard [][]byte) [][]byte {
	if theirs >= known {
		return nil
	}
	if inLedger := known - uint64(len(heard)); theirs < inLedger {
		applied := d.replica.Amendments()
		if uint64(len(applied)) < inLedger {
			return nil
		}
		heard = slices.Concat(applied[:inLedger], heard)
	}
	return heard[uint64(len(heard))-(known-theirs):]
}

// standingSwaps returns those of a region's standing swaps that are signed.
func standingSwaps(c *charter.Charter, region charter.RegionID) (signed [][]byte) {
	for _, swap := range c.StandingSwaps(region) {
		if document := c.SwapDocument(swap); document != nil {
			signed = append(signed, document)
		}
	}
	return signed
}
