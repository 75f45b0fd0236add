package audit

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// A codec either writes the values that it is shown, or reads into them. So one list of
// fields serves both ways, and the two cannot come to differ.
type codec struct {
	in  *wire.Reader // nil if it writes
	out []byte
}

func decoder(raw []byte) *codec { return &codec{in: wire.NewReader(raw)} }

func (c *codec) reads() bool { return c.in != nil }

type integer interface {
	~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

func numbers[Number integer](c *codec, values ...*Number) {
	for _, value := range values {
		if c.reads() {
			*value = Number(c.in.Uvarint())
		} else {
			c.out = binary.AppendUvarint(c.out, uint64(*value))
		}
	}
}

func number[Number integer](c *codec, value *Number) { numbers(c, value) }

func (c *codec) flags(values ...*bool) {
	for _, value := range values {
		if c.reads() {
			*value = c.in.Bool()
		} else {
			c.out = wire.AppendBool(c.out, *value)
		}
	}
}

func (c *codec) flag(value *bool) { c.flags(value) }

func (c *codec) fixed(values ...[]byte) {
	for _, value := range values {
		if c.reads() {
			c.in.Fill(value)
		} else {
			c.out = append(c.out, value...)
		}
	}
}

func (c *codec) bytes(value *[]byte) {
	if c.reads() {
		*value = c.in.Bytes(c.in.Len())
	} else {
		c.out = wire.AppendBytes(c.out, *value)
	}
}

func (c *codec) text(value *string) {
	raw := []byte(*value)
	c.bytes(&raw)
	*value = string(raw)
}

func (c *codec) key(key *charter.Key) { c.fixed(key[:]) }

func (c *codec) keys(keys *[]charter.Key) { list(c, keys, (*codec).key) }

func (c *codec) address(a *charter.Address) {
	number(c, &a.Region)
	number(c, &a.Account)
}

func (c *codec) intervals(sets ...*certificate.Intervals) {
	for _, set := range sets {
		raw, _ := set.AppendBinary(nil) // It never fails.
		c.bytes(&raw)
		if c.reads() && set.UnmarshalBinary(raw) != nil {
			c.in.Fail("a set of indexes")
		}
	}
}

// length returns the one given, or the one read.
func (c *codec) length(length int) int {
	if c.reads() {
		return c.in.Count(c.in.Len())
	}
	number(c, &length)
	return length
}

func list[Item any](c *codec, items *[]Item, item func(*codec, *Item)) {
	if length := c.length(len(*items)); c.reads() {
		*items = make([]Item, length)
	}
	for i := range *items {
		item(c, &(*items)[i])
	}
}

// table reads into a map that exists.
func table[Key comparable, Value any](c *codec, entries map[Key]Value, key func(*codec, *Key), value func(*codec, *Value)) {
	length := c.length(len(entries))
	if !c.reads() {
		for k, v := range entries {
			key(c, &k)
			value(c, &v)
		}
		return
	}
	for range length {
		var k Key
		key(c, &k)
		v := entries[k]
		value(c, &v)
		entries[k] = v
	}
}

// pointed is for a table of pointers, none of which is nil.
func pointed[Value any](value func(*codec, *Value)) func(*codec, **Value) {
	return func(c *codec, pointer **Value) {
		if *pointer == nil {
			*pointer = new(Value)
		}
		value(c, *pointer)
	}
}
