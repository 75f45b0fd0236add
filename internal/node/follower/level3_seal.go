package follower

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"slices"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
	"kestrelsound.coop/islandline/internal/replica"
	"kestrelsound.coop/islandline/internal/wire"
)

// Below level 4 a restore or a rollback may bring back homes that are older than the follower's grant, so the follower keeps that too.
// It is sealed, since with the recipients in it the follower's keeper could add files of his own to the copy.
// The seal's key comes from the ledger, so every backup and snapshot since the region's first order has it.

// A sealedGrant is what the follower keeps. Its outside shows a rollback even to a region
// that will not hear the follower, having forgotten its operator too, or the seal's key.
type sealedGrant struct {
	// at was the last entry when it was sealed. The signature is on that, by the TLS key of the node that sealed it.
	at        consensus.Cursor
	signature charter.Signature
	box       []byte
}

func (g sealedGrant) bytes() []byte { return slices.Concat(g.signature[:], g.at.Append(nil), g.box) }

// readSealedGrant checks nothing. Neither the seal nor the signature holds for what is damaged.
func readSealedGrant(kept []byte) (g sealedGrant) {
	r := wire.NewReader(kept)
	r.Fill(g.signature[:])
	g.at = consensus.ReadCursor(r)
	g.box = r.Rest()
	return g
}

// sealedText is what both the signature and the seal vouch for.
func sealedText(follower charter.Key, at consensus.Cursor) []byte {
	return at.Append(append([]byte("islandline follower's grant was sealed v1\n"), follower[:]...))
}

// grantSeal returns nil if the region has had no order yet.
func (t *Tracker) grantSeal() (cipher.AEAD, error) {
	if known := t.following.seal.Load(); known != nil {
		return *known, nil
	}
	secret, err := t.replica.Store.LastingSecret("islandline follower's grant v1")
	if secret == nil {
		return nil, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	seal, err := cipher.NewGCMWithRandomNonce(block)
	if err == nil {
		t.following.seal.Store(&seal)
	}
	return seal, err
}

// ExchangeGrant takes back the sealed grant that a key has kept, if that is known to be later than the region's.
// It returns what the key is to keep. Any but the follower keeps what it has, and so does that once the ledger names it.
func (t *Tracker) ExchangeGrant(ctx context.Context, key charter.Key, sealed []byte) ([]byte, error) {
	if t.replica.Level() >= charter.GateFollowerCard {
		return sealed, nil
	}
	seal, err := t.grantSeal()
	if err != nil {
		return nil, err
	}
	shown := readSealedGrant(sealed)
	kept, opened := shown.open(seal, key)
	if !t.notebook.read().Grant.continues(kept.id()) {
		err = t.takeBackGrant(ctx, kept, shown.at)
	} else if !opened && shown.isSigned(t.replica.Charter().Region(t.replica.Region()), key) {
		err = t.checkSealedEntry(ctx, shown.at)
	}
	held := t.notebook.read().Grant
	if err != nil || seal == nil || kept.id() == held.id() || held.Follower != key || !t.IsFollower(key) {
		return sealed, err
	}
	now, err := t.runner.CommittedLog(ctx, 0).CursorAt(t.replica.Store.Applied().Consensus)
	if err != nil {
		return nil, err
	}
	grant, err := json.Marshal(held)
	text := sealedText(held.Follower, now)
	return sealedGrant{now, t.host.TLSSecret().Sign(text), seal.Seal(nil, nil, grant, text)}.bytes(), err
}

func (g sealedGrant) open(seal cipher.AEAD, follower charter.Key) (kept heldGrant, opened bool) {
	if seal == nil {
		return heldGrant{}, false
	}
	if text, err := seal.Open(nil, nil, g.box, sealedText(follower, g.at)); err != nil || json.Unmarshal(text, &kept) != nil {
		return heldGrant{}, false
	}
	return kept, true
}

func (g sealedGrant) isSigned(region *charter.Region, follower charter.Key) bool {
	return region != nil && g.at.Index > 0 && slices.ContainsFunc(region.Nodes[:], func(node charter.Node) bool {
		return node.TLSKey.Verify(sealedText(follower, g.at), g.signature[:])
	})
}

// checkSealedEntry notes a contradiction if the log lacks an entry that a node once vouched for.
func (t *Tracker) checkSealedEntry(ctx context.Context, entry consensus.Cursor) error {
	if err := t.host.CatchUp(ctx); err != nil {
		return err
	}
	switch log := t.runner.CommittedLog(ctx, 0); {
	case log.End() == 0: // The node is stopping.
		return replica.ErrBusy
	case errors.Is(log.Check(entry), consensus.ErrContradicted):
		return t.Contradict(ctx, entry)
	}
	return nil
}

func (t *Tracker) takeBackGrant(ctx context.Context, kept heldGrant, sealedAt consensus.Cursor) error {
	held, note, err := t.newestGrant(ctx)
	if err == nil {
		err = t.checkSealedEntry(ctx, sealedAt)
	}
	if err != nil || !kept.isLaterThan(held, note.Grant) {
		return err
	}
	if err := t.addBackupNotes(ctx, Notes{Grant: kept}); err != nil {
		t.log.Warn("the follower has brought its grant back", "error", err) // It holds, and is saved later.
	}
	return nil
}
