package certificate

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// MaxNoticeBytes bounds a statement. It has room for every interval that one may
// list, and for the figures of a thousand pairs.
const MaxNoticeBytes = 1 << 20

// noticeText stands for a notice's bytes by their hash. Its first line has a
// word where a checkpoint's has a destination, so neither passes for the other.
func noticeText(by author, kind string, body []byte) []byte {
	hash := sha256.Sum256(body)
	return fmt.Appendf(nil, "islandline/%s/%d/%s\n%s\nepoch %d\n",
		by.network, by.region, kind, base64.StdEncoding.EncodeToString(hash[:]), by.epoch)
}

// IsNotice reports whether raw claims to be a statement.
func IsNotice(raw []byte) bool { return len(raw) > 0 && raw[0] == statementTag }

// OpenNotice verifies a notice, and returns a *[Statement]. It refuses one by void
// keys, and one that the charter shows no region could have made.
func OpenNotice(c *charter.Charter, raw []byte) (Note, error) {
	statement, quorum, err := readNotice(raw)
	if err != nil {
		return nil, err
	}
	if err := statement.verify(c, quorum); err != nil {
		return nil, err
	}
	return statement, nil
}

func (s *Statement) verify(c *charter.Charter, quorum Quorum) error {
	keys, err := quorum.keys(c, s.author())
	if err != nil {
		return err
	}
	if err := s.fits(c); err != nil {
		return err
	}
	return new(Verifier).check(s.Text(), &quorum, keys)
}

// fits keeps a statement to the regions and generations that the charter has. So
// what it says is bounded, and none of it reaches into a generation yet to come.
func (s *Statement) fits(c *charter.Charter) error {
	author := c.Region(s.Region)
	switch {
	case s.author().void(c):
		return ErrVoidKeys
	case s.Divisible && !c.Switched():
		return fmt.Errorf("%w (a statement of level 2)", ErrUnknownSigner)
	case s.Number >= Floor(author.Generation+1):
		return fmt.Errorf("%w (statement %d of region %d)", ErrUnknownSigner, s.Number, s.Region)
	}
	for _, pair := range s.Pairs {
		peer := c.Region(pair.Peer)
		if peer == nil || pair.Generation > author.Generation+peer.Generation {
			return fmt.Errorf("%w (region %d, generation %d)", ErrUnknownSigner, pair.Peer, pair.Generation)
		}
	}
	return nil
}

// ReopenNotice is for a notice that the caller once verified and has kept
// since. It takes the signatures on trust.
func ReopenNotice(raw []byte) (Note, error) {
	statement, _, err := readNotice(raw)
	if err != nil {
		return nil, err
	}
	return statement, nil
}

// PeekNotice returns the region and the epoch that a statement or a line claims as its author's.
// It reads no further, and verifies nothing.
func PeekNotice(raw []byte) (region charter.RegionID, epoch uint32, err error) {
	tag := byte(statementTag)
	if IsLine(raw) {
		tag = lineTag
	}
	r, err := readTagged(raw, tag, MaxNoticeBytes)
	if err != nil {
		return 0, 0, err
	}
	by := readAuthor(r)
	return by.region, by.epoch, r.Err()
}

func readNotice(raw []byte) (*Statement, Quorum, error) {
	r, err := readTagged(raw, statementTag, MaxNoticeBytes)
	if err != nil {
		return nil, Quorum{}, err
	}
	statement := readStatement(r, raw[1])
	quorum := readQuorum(r)
	return statement, quorum, r.Close()
}
