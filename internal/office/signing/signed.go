package signing

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// Two amendments of one charter, each signed by a quorum, fork it. If a quorum is
// a majority, some trustee must have signed both. So each signer keeps a copy of
// the amendment that they signed for each charter, and signs no other.

func (r *Reader) signedFile(amendment charter.Amendment, signer charter.Key) string {
	return r.Path("signed", fmt.Sprintf("amendment-%d-%.16s-%.16s", amendment.Number, amendment.Amends, signer))
}

// checkNoRivalSigned fails if the signer has signed another amendment of the same charter.
func (r *Reader) checkNoRivalSigned(amendment charter.Amendment, signer charter.Key) error {
	path := r.signedFile(amendment, signer)
	document, err := durable.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(document) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	earlier, err := charter.ReadAmendment(document)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if earlier.Hash() == amendment.Hash() {
		return nil
	}
	return failure.Newf("you have signed a different amendment %d, %q, and two would fork the charter. Nothing was signed", earlier.Number, earlier.Reason).
		Hinting("have that one submitted, and this drafted again after it. Only if it was never submitted, and every copy is destroyed, delete %s", path)
}

// noteSigned must come before the signature leaves this process. It checks
// again, since a rival may have been signed while the signer was being asked.
func (r *Reader) noteSigned(amendment charter.Amendment, signer charter.Key) error {
	path := r.signedFile(amendment, signer)
	if err := durable.MakeDir(durable.Local, filepath.Dir(path), 0o700); err != nil {
		return err
	}
	err := durable.CreateFile(path, amendment.Draft(), 0o644)
	if errors.Is(err, fs.ErrExist) && durable.Exists(path) {
		return r.checkNoRivalSigned(amendment, signer)
	}
	return err
}
