package client

import (
	"fmt"
	"strconv"
	"strings"
)

// A Cursor is a place in an account's history. A restore forgets the newest lines
// and gives their numbers to others, so a number means something only together with
// the history that it counts in. A node answers any other with [CodeStaleCursor].
type Cursor struct {
	Seq uint64
	// History is as a [Line] gives it: empty until the region is first restored or restarted.
	History string
}

// Cursor returns the place of the line.
func (l Line) Cursor() Cursor { return Cursor{l.Seq, l.History} }

// String returns "7", or "7@g1" once the history has a name. It is a feed's event id.
func (c Cursor) String() string {
	if c.History == "" {
		return strconv.FormatUint(c.Seq, 10)
	}
	return fmt.Sprintf("%d@%s", c.Seq, c.History)
}

// UnmarshalText reads what String wrote.
func (c *Cursor) UnmarshalText(text []byte) error {
	digits, history, _ := strings.Cut(string(text), "@")
	seq, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return fmt.Errorf("%.40q is not the number of a line", text)
	}
	*c = Cursor{seq, history}
	return nil
}
