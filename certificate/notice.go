package certificate

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"

	"kestrelsound.coop/islandline/charter"
)

// MaxNoticeBytes bounds a statement or a handover: room for a million intervals.
const MaxNoticeBytes = 4 << 20

// noticeText stands for a notice's bytes by their hash. Its first line has a
// word where a checkpoint's has a destination, so neither passes for the other.
func noticeText(by author, kind string, body []byte) []byte {
	hash := sha256.Sum256(body)
	return fmt.Appendf(nil, "islandline/%s/%d/%s\n%s\nepoch %d\n",
		by.network, by.region, kind, base64.StdEncoding.EncodeToString(hash[:]), by.epoch)
}

// IsNotice reports whether raw claims to be a statement or a handover.
func IsNotice(raw []byte) bool {
	return len(raw) > 0 && (raw[0] == statementTag || raw[0] == handoverTag)
}

// OpenNotice verifies a notice, and returns a *[Statement] or a *[Handover].
func OpenNotice(c *charter.Charter, raw []byte) (Note, error) {
	notice, quorum, err := readNotice(raw)
	if err != nil {
		return nil, err
	}
	keys, err := quorum.keys(c, notice.author())
	if err != nil {
		return nil, err
	}
	if err := new(Verifier).check(notice.Text(), &quorum, keys); err != nil {
		return nil, err
	}
	return notice, nil
}

// ReopenNotice is for a notice that the caller once verified and has kept
// since. It takes the signatures on trust.
func ReopenNotice(raw []byte) (Note, error) {
	notice, _, err := readNotice(raw)
	return notice, err
}

func readNotice(raw []byte) (notice Note, quorum Quorum, err error) {
	if !IsNotice(raw) {
		return nil, quorum, fmt.Errorf("%w: neither a statement nor a handover", ErrMalformed)
	}
	r, err := readTagged(raw, raw[0], MaxNoticeBytes)
	if err != nil {
		return nil, quorum, err
	}
	if raw[0] == statementTag {
		notice = readStatement(r)
	} else {
		notice = readHandover(r)
	}
	quorum = readQuorum(r)
	if err := r.Close(); err != nil {
		return nil, quorum, err
	}
	return notice, quorum, nil
}
