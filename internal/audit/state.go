package audit

import (
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"unsafe"

	"kestrelsound.coop/islandline/internal/wire"
)

// A deep audit's state is saved by reflection, so that a new field is carried from one audit to the next
// unless it is tagged `saved:"no"`. Package gob would pass over unexported fields in silence, and would
// make two objects of one that is pointed to twice. No saved pointer may point into another object.

// A stateCodec writes or reads one state.
type stateCodec struct {
	fields  map[reflect.Type][]int
	numbers map[unsafe.Pointer]uint64 // of the objects written so far, from 1
	objects []reflect.Value           // those read so far
}

func newStateCodec() *stateCodec {
	return &stateCodec{fields: map[reflect.Type][]int{}, numbers: map[unsafe.Pointer]uint64{}}
}

func (c *stateCodec) savedFields(t reflect.Type) []int {
	fields, known := c.fields[t]
	if !known {
		for i := range t.NumField() {
			if t.Field(i).Tag.Get("saved") != "no" {
				fields = append(fields, i)
			}
		}
		c.fields[t] = fields
	}
	return fields
}

// describe writes the layout of all that a type leads to. It panics on what cannot be saved.
func (c *stateCodec) describe(to io.Writer, t reflect.Type) {
	fmt.Fprintln(to, t, t.Kind())
	switch kind := t.Kind(); {
	case kind == reflect.Struct:
		if _, described := c.fields[t]; described {
			return
		}
		for _, i := range c.savedFields(t) {
			fmt.Fprintln(to, t, t.Field(i).Name)
			c.describe(to, t.Field(i).Type)
		}
	case kind == reflect.Map:
		c.describe(to, t.Key())
		c.describe(to, t.Elem())
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array:
		c.describe(to, t.Elem())
	case kind > reflect.Uint64 && kind != reflect.String:
		panic(fmt.Sprintf("a deep audit cannot save a %v", t))
	}
}

func (c *stateCodec) append(to []byte, v reflect.Value) []byte {
	switch v.Kind() {
	case reflect.Bool:
		return wire.AppendBool(to, v.Bool())
	case reflect.Uint8:
		return append(to, byte(v.Uint()))
	case reflect.String:
		return wire.AppendBytes(to, v.String())
	case reflect.Struct:
		for _, i := range c.savedFields(v.Type()) {
			to = c.append(to, v.Field(i))
		}
	case reflect.Slice:
		to = binary.AppendUvarint(to, uint64(v.Len()))
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			to = c.append(to, v.Index(i))
		}
	case reflect.Map:
		to = binary.AppendUvarint(wire.AppendBool(to, v.IsNil()), uint64(v.Len()))
		for entries := v.MapRange(); entries.Next(); {
			to = c.append(c.append(to, entries.Key()), entries.Value())
		}
	case reflect.Pointer:
		if number, written := c.numbers[v.UnsafePointer()]; written || v.IsNil() {
			return binary.AppendUvarint(to, number)
		}
		number := uint64(len(c.numbers) + 1)
		c.numbers[v.UnsafePointer()] = number
		return c.append(binary.AppendUvarint(to, number), v.Elem())
	default:
		if v.CanInt() {
			return binary.AppendVarint(to, v.Int())
		}
		return binary.AppendUvarint(to, v.Uint())
	}
	return to
}

// read fills a zero value.
func (c *stateCodec) read(from *wire.Reader, v reflect.Value) {
	switch v.Kind() {
	case reflect.Bool:
		v.SetBool(from.Bool())
	case reflect.Uint8:
		v.SetUint(uint64(from.Byte()))
	case reflect.String:
		v.SetString(string(from.Bytes(from.Len())))
	case reflect.Struct:
		for _, i := range c.savedFields(v.Type()) {
			field := v.Field(i)
			c.read(from, reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem())
		}
	case reflect.Slice:
		length := from.Count(from.Len())
		v.Grow(length)
		v.SetLen(length)
		fallthrough
	case reflect.Array:
		for i := range v.Len() {
			c.read(from, v.Index(i))
		}
	case reflect.Map:
		c.readMap(from, v)
	case reflect.Pointer:
		switch number := from.Uvarint(); {
		case number > uint64(len(c.objects)):
			object := reflect.New(v.Type().Elem())
			c.objects = append(c.objects, object)
			v.Set(object)
			c.read(from, object.Elem())
		case number > 0:
			v.Set(c.objects[number-1])
		}
	default:
		if v.CanInt() {
			v.SetInt(from.Varint())
		} else {
			v.SetUint(from.Uvarint())
		}
	}
}

func (c *stateCodec) readMap(from *wire.Reader, v reflect.Value) {
	isNil, length := from.Bool(), from.Count(from.Len())
	if isNil {
		return
	}
	v.Set(reflect.MakeMapWithSize(v.Type(), length))
	for range length {
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		c.read(from, key)
		c.read(from, value)
		v.SetMapIndex(key, value)
	}
}
