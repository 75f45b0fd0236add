package ledger

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/internal/wire"
)

// key encodes numbers so that keys sort as their parts do: each part is its
// length in bytes, then those bytes, most significant first.
func key(parts ...uint64) []byte { return appendKey(make([]byte, 0, 24), parts...) }

func appendKey(encoded []byte, parts ...uint64) []byte {
	for _, part := range parts {
		width := (bits.Len64(part) + 7) / 8
		encoded = append(encoded, byte(width))
		for ; width > 0; width-- {
			encoded = append(encoded, byte(part>>(8*width-8)))
		}
	}
	return encoded
}

// after returns a bound just beyond all keys that continue a prefix.
func after(prefix []byte) []byte { return append(slices.Clip(prefix), 0xff) }

// A row lists its fields once, to a coder that either writes or reads them, so
// that the two directions cannot disagree.
type row interface{ code(*coder) }

type coder struct {
	out []byte
	in  *wire.Reader // nil when writing
}

func number[N ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](c *coder, fields ...*N) {
	for _, field := range fields {
		if c.in != nil {
			*field = N(c.in.Uvarint())
		} else {
			c.out = binary.AppendUvarint(c.out, uint64(*field))
		}
	}
}

func (c *coder) flag(fields ...*bool) {
	for _, field := range fields {
		if c.in != nil {
			*field = c.in.Bool()
		} else {
			c.out = wire.AppendBool(c.out, *field)
		}
	}
}

func (c *coder) fixed(field []byte) {
	if c.in != nil {
		c.in.Fill(field)
	} else {
		c.out = append(c.out, field...)
	}
}

func (c *coder) bytes(field *[]byte) {
	if c.in != nil {
		*field = slices.Clone(c.in.Bytes(math.MaxInt32))
	} else {
		c.out = wire.AppendBytes(c.out, *field)
	}
}

func (c *coder) text(field *string) {
	if c.in != nil {
		*field = string(c.in.Bytes(math.MaxInt32))
	} else {
		c.out = wire.AppendBytes(c.out, *field)
	}
}

func (c *coder) tally(fields ...*certificate.Tally) {
	for _, t := range fields {
		number(c, &t.Count, &t.Sum, &t.Digest[0], &t.Digest[1])
	}
}

// more reports whether a row goes on with optional fields, which are written only if they are needed.
func (c *coder) more(needed bool) bool {
	if c.in != nil {
		return c.in.Len() > 0
	}
	return needed
}

func list[Item any](c *coder, items *[]Item, code func(*Item)) {
	if c.in != nil {
		if count := c.in.Count(math.MaxInt32); count > 0 {
			*items = make([]Item, count)
		}
	} else {
		c.out = binary.AppendUvarint(c.out, uint64(len(*items)))
	}
	for i := range *items {
		code(&(*items)[i])
	}
}

func decode(t Table, value []byte, into row) {
	c := coder{in: wire.NewReader(value)}
	into.code(&c)
	if err := c.in.Close(); err != nil {
		broken("a row of table %d is unreadable: %v", t, err)
	}
}

func (l *Ledger) put(t Table, key []byte, r row) {
	l.books.Put(t, key, l.toWrite(key, r))
}

// insert is put for a row that cannot exist yet, such as the next of a stream.
func (l *Ledger) insert(t Table, key []byte, r row) {
	l.books.Replace(t, key, nil, l.toWrite(key, r))
}

// toWrite counts a row as written, and returns its bytes, which last until the next call.
func (l *Ledger) toWrite(key []byte, r row) []byte {
	l.writing.out = l.writing.out[:0]
	r.code(&l.writing)
	l.wrote(rowBytes + len(key) + len(l.writing.out))
	return l.writing.out
}

func encoded(r row) []byte {
	c := coder{out: make([]byte, 0, 128)}
	r.code(&c)
	return c.out
}

func (v View) get(t Table, key []byte, into row) bool {
	value := v.Get(t, key)
	if value != nil {
		decode(t, value, into)
	}
	return value != nil
}

type rowOf[Row any] interface {
	*Row
	row
}

// rows yields the rows from one key up to another.
func rows[Row any, P rowOf[Row]](v View, t Table, from, to []byte) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for _, value := range v.Scan(t, from, to) {
			var r Row
			decode(t, value, P(&r))
			if !yield(r) {
				return
			}
		}
	}
}

// keyedRows yields all of a table's rows, each with so many numbers of its key.
func keyedRows[Row any, P rowOf[Row]](v View, t Table, parts int) iter.Seq2[[]uint64, Row] {
	return func(yield func([]uint64, Row) bool) {
		for encoded, value := range v.Scan(t, nil, nil) {
			var r Row
			decode(t, value, P(&r))
			if !yield(keyParts(t, encoded, parts), r) {
				return
			}
		}
	}
}

// keyParts undoes key. It takes no other spelling, or a row could hide behind its twin.
func keyParts(t Table, encoded []byte, count int) []uint64 {
	r := wire.NewReader(encoded)
	parts := make([]uint64, count)
	for i := range parts {
		for _, digit := range r.Take(int(r.Byte())) {
			parts[i] = parts[i]<<8 | uint64(digit)
		}
	}
	if !slices.Equal(key(parts...), encoded) {
		broken("a key of table %d is unreadable", t)
	}
	return parts
}

func countParts(encoded []byte) (parts int) {
	for at := 0; at < len(encoded); at += 1 + int(encoded[at]) {
		parts++
	}
	return parts
}

// under yields the rows whose keys begin with a prefix.
func under[Row any, P rowOf[Row]](v View, t Table, prefix []byte) iter.Seq[Row] {
	return rows[Row, P](v, t, prefix, after(prefix))
}

func first[Item any](items iter.Seq[Item]) (item Item, found bool) {
	for item = range items {
		return item, true
	}
	return item, false
}

// A count is a row of one number.
type count uint64

func (n *count) code(c *coder) { number(c, n) }

func (l *Ledger) putCount(t Table, key []byte, n uint64) { l.put(t, key, (*count)(&n)) }

func (v View) count(t Table, key []byte) (n uint64, found bool) {
	found = v.get(t, key, (*count)(&n))
	return n, found
}
