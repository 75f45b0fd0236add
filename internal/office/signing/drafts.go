// Package signing reads a draft for the officer who is to sign it: what it means, who may sign it, and whether
// it conflicts with what this office has signed before.
package signing

import (
	"errors"
	"fmt"
	"io/fs"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/founding"
	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/describe"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
	"kestrelsound.coop/islandline/order"
)

// A Reader reads drafts for one signer's office.
type Reader struct {
	*office.Office
	describe *describe.Describer
}

// NewReader reads nothing yet.
func NewReader(o *office.Office) *Reader {
	return &Reader{Office: o, describe: describe.NewDescriber(o)}
}

// A draft is a document as its signer needs to know it.
type draft struct {
	Meaning  string
	Entitled []charter.Key
	// Check, if set, may rule a signer out before they are asked.
	Check func(charter.Key) error
	// CheckCaps, if set, may find that a cap would be forgotten.
	CheckCaps func() error
	Sign      func(*charter.Secret) ([]byte, error)
}

// ReadDraftFile reads a draft of any kind.
func (r *Reader) ReadDraftFile(path string, document []byte) (draft, error) {
	if charter.IsRelease(document) {
		return r.readDraftRelease(path, document)
	}
	if founding.IsFile(document) {
		return r.readDraftFounding(document)
	}
	return r.readDraft(document)
}

func (r *Reader) readDraft(document []byte) (draft, error) {
	if !office.IsOrder(document) && !charter.IsAmendment(document) {
		return r.readDraftCharter(document)
	}
	if err := r.ReadCharter(); err != nil {
		return draft{}, err
	}
	if IsBundle(document) {
		return r.readDraftBundle(document)
	}
	if office.IsOrder(document) {
		return r.ReadDraftOrder(document)
	}
	return r.ReadDraftAmendment(document)
}

func (r *Reader) readDraftCharter(document []byte) (draft, error) {
	founding, err := charter.Read(document)
	if err != nil {
		return draft{}, err
	}
	return draft{
		Meaning:  DescribeCharter(founding) + "\n" + DescribeFingerprint(founding),
		Entitled: founding.Trustees.Keys,
		Sign: func(secret *charter.Secret) ([]byte, error) {
			if err := r.PinInNewDir(founding); err != nil {
				return nil, err
			}
			return charter.Sign(document, secret)
		},
	}, nil
}

// ReadDraftAmendment shows an amendment as its difference from the signer's own
// charter, which is the only one that it can amend.
func (r *Reader) ReadDraftAmendment(document []byte) (draft, error) {
	amendment, err := charter.ReadAmendment(document)
	if err != nil {
		return draft{}, err
	}
	if _, err := r.Charter.Preview(amendment); errors.Is(err, charter.ErrForked) {
		return draft{}, fmt.Errorf("it was drafted from another charter than yours, which signing it would fork (%w)", err)
	} else if err != nil {
		return draft{}, err
	}
	if err := CheckJoinerID(r.Charter, amendment.Region); err != nil {
		return draft{}, err
	}
	return draft{
		Meaning:  DescribeAmendment(r.Charter, amendment),
		Entitled: r.Charter.Trustees.Keys,
		Check:    func(signer charter.Key) error { return r.checkNoRivalSigned(amendment, signer) },
		Sign: func(secret *charter.Secret) ([]byte, error) {
			if err := r.noteSigned(amendment, secret.Key()); err != nil {
				return nil, err
			}
			return charter.Sign(document, secret)
		},
	}, nil
}

func (r *Reader) ReadDraftOrder(document []byte) (draft, error) {
	signed, err := office.DecodeOrder(document)
	if err != nil {
		return draft{}, err
	}
	region := r.Charter.Region(signed.Region)
	switch {
	case signed.Network != r.Charter.Network || region == nil:
		return draft{}, failure.Newf("the order is for a network or region that your charter does not name")
	case !TakesSeveralSigners(signed.Body.Kind()):
		return draft{}, failure.Newf("an order of kind %s is never drafted for others to sign", signed.Body.Kind())
	case signed.NotAfter == 0:
		return draft{}, failure.Newf("the order never expires, so whoever holds it could use it in ten years")
	}
	if signed.Generation > region.Generation {
		return draft{}, failure.Newf("the order is for generation %d of %s, and by your charter that is in generation %d", signed.Generation, region.Name, region.Generation).
			Hinting("bring your charter up to date; if it is so already, the order would lie in wait for a restore, so do not sign it")
	}
	if lift, is := signed.Body.(order.Reconcile); is {
		if err := CheckOldMachines(r.Charter, region.ID, lift); err != nil {
			return draft{}, err
		}
	}
	entitled := region.Registrars
	if signed.Body.Kind() >= order.KindIssue {
		entitled = r.Charter.Trustees.Keys
	}
	return draft{
		Meaning:   r.describe.Draft(signed.Order),
		Entitled:  entitled,
		CheckCaps: func() error { return r.checkCapsSignedAgain(signed.Order) },
		Sign: func(secret *charter.Secret) ([]byte, error) {
			if err := r.noteCap(signed); err != nil {
				return nil, err
			}
			signed.Countersign(secret)
			return office.EncodeOrder(signed), nil
		},
	}, nil
}

func TakesSeveralSigners(kind order.Kind) bool {
	return kind >= order.KindIssue || kind == order.KindRecover || kind == order.KindSetBudget
}

// CreateDraft never replaces a file.
func CreateDraft(path string, document []byte) error {
	err := durable.CreateFile(path, document, 0o644)
	if errors.Is(err, fs.ErrExist) {
		return failure.Usagef("%s exists, and may hold signatures", path).Hinting("name another file")
	}
	return err
}
