package node

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/consensus"
)

// A restore or a rollback may bring back homes that are older than the follower's grant, so the follower keeps that too.
// It is sealed, since with the recipients in it the follower's keeper could add files of his own to the copy.
// The seal's key comes from the ledger, so every backup and snapshot since the region's first order has it.

// A sealedGrant is what the seal holds.
type sealedGrant struct {
	heldGrant
	// SealedAt shows a rollback even to a region that will not hear the follower, having forgotten its operator too.
	SealedAt consensus.Cursor `json:"sealed_at"`
}

// grantSeal returns nil if the region has had no order yet.
func (n *Node) grantSeal() (cipher.AEAD, error) {
	if known := n.following.seal.Load(); known != nil {
		return *known, nil
	}
	secret, err := n.Store.LastingSecret("islandline follower's grant v1")
	if secret == nil {
		return nil, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	seal, err := cipher.NewGCMWithRandomNonce(block)
	if err == nil {
		n.following.seal.Store(&seal)
	}
	return seal, err
}

// ExchangeGrant takes back the sealed grant that a key has kept, if that is known to be later than the region's.
// It returns what the key is to keep, which only a follower may be shown.
func (n *Node) ExchangeGrant(ctx context.Context, key charter.Key, sealed []byte) ([]byte, error) {
	seal, err := n.grantSeal()
	if seal == nil {
		return sealed, err
	}
	var kept sealedGrant
	if text, err := seal.Open(nil, nil, sealed, nil); err != nil || json.Unmarshal(text, &kept) != nil || kept.Follower != key {
		kept = sealedGrant{}
	}
	if held, _ := n.follower(); !held.continues(kept.id()) {
		if err := n.takeBackGrant(ctx, kept); err != nil {
			return nil, err
		}
	}
	held, _ := n.follower()
	if kept.id() == held.id() {
		return sealed, nil
	}
	now, err := n.runner.CommittedLog(ctx, 0).CursorAt(n.Store.Applied().Consensus)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(sealedGrant{held, now})
	return seal.Seal(nil, nil, text, nil), err
}

func (n *Node) takeBackGrant(ctx context.Context, kept sealedGrant) error {
	held, note, err := n.newestGrant(ctx)
	if err == nil && errors.Is(n.runner.CommittedLog(ctx, 0).Check(kept.SealedAt), consensus.ErrContradicted) {
		err = n.Contradict(ctx, kept.SealedAt)
	}
	if err != nil || !kept.isLaterThan(held, note.Grant) {
		return err
	}
	if err := n.addBackupNotes(ctx, backupNotes{Grant: kept.heldGrant}); err != nil {
		n.log.Warn("the follower has brought its grant back", "error", err) // It holds, and is saved later.
	}
	return nil
}
