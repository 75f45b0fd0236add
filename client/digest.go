package client

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// Digest names a line of the account with that address, in 32 hexadecimal digits. Unlike its Cursor, the
// name outlasts a restore that keeps the line, and is not given to another line by one that forgets it.
func (l Line) Digest(address string) string {
	text := fmt.Appendf(nil, "%s %d %d %s %d %d %q %s %q", address, l.Seq, l.Time, l.Kind, l.Amount, l.Balance, l.Counterparty, l.Order, l.Memo)
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:16])
}
