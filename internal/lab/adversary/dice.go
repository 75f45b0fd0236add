package adversary

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"

	"kestrelsound.coop/islandline/certificate"
	"kestrelsound.coop/islandline/charter"
)

// dice make every choice of a story. They fill messages by reflection, so a new
// field is attacked from the day that it is added.
type dice struct {
	*rand.Rand
	wild float64 // the chance of a boundary value
	zero float64 // the chance of a zero, which often means that a field is not in use
	long float64 // the chance of a long list, or a long burst

	// Values seen in true messages and books. Most rules are reached only by a value that means something.
	byType  map[reflect.Type][]reflect.Value
	byField map[string][]reflect.Value
}

func pick[T any](d *dice, from ...T) T { return from[d.IntN(len(from))] }

func (d *dice) chance(p float64) bool { return d.Float64() < p }

// someOf leaves out about half. A story that keeps to a few kinds of message goes further with them.
func someOf[T any](d *dice, all ...T) []T {
	some := []T{pick(d, all...)}
	for _, each := range all {
		if d.chance(0.5) {
			some = append(some, each)
		}
	}
	return some
}

func (d *dice) forget() {
	d.byType = map[reflect.Type][]reflect.Value{}
	d.byField = map[string][]reflect.Value{}
}

func (d *dice) observe(values ...any) {
	for _, value := range values {
		walk(copyOf(value), "", func(v reflect.Value, name string) bool {
			d.byType[v.Type()] = append(d.byType[v.Type()], v)
			if name != "" && v.Kind() != reflect.Slice && v.Kind() != reflect.Struct {
				d.byField[name] = append(d.byField[name], v)
			}
			return true
		})
	}
}

// boundary returns a number at or beside some edge.
func (d *dice) boundary() uint64 {
	edge := pick(d, 0, math.MaxUint64, math.MaxInt64, 1<<62, 1<<d.IntN(64),
		uint64(charter.MaxAmount), charter.MaxAccounts*d.Uint64N(3), certificate.Floor(d.Uint32N(6)))
	return edge + pick[uint64](d, 0, 0, 1, math.MaxUint64)
}

// length returns that of a list, or of a burst.
func (d *dice) length() int {
	if d.chance(d.long) {
		return pick(d, 16, 16, 17, 256, 1024, 1<<d.IntN(13))
	}
	return pick(d, 0, 1, 1, 1, 2, 3)
}

// intervalsType hides its fields, and is filled through its methods.
var intervalsType = reflect.TypeFor[certificate.Intervals]()

// fill gives a value arbitrary contents.
func (d *dice) fill(v reflect.Value, name string) {
	walk(v, name, func(v reflect.Value, name string) bool {
		switch {
		case v.Type() == intervalsType:
			d.fillIntervals(v.Addr().Interface().(*certificate.Intervals))
		case v.Kind() == reflect.Struct, v.Kind() == reflect.Array && !isBytes(v):
			return true
		case v.Kind() == reflect.Slice:
			d.fillList(v)
		case v.Kind() == reflect.Pointer && d.chance(0.3):
			v.SetZero()
		case v.Kind() == reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			return true
		default:
			d.fillScalar(v, name)
		}
		return false
	})
}

func (d *dice) fillIntervals(set *certificate.Intervals) {
	var list []certificate.Interval
	d.fillList(reflect.ValueOf(&list).Elem())
	*set = certificate.Intervals{}
	for _, in := range list {
		set.Add(in)
	}
}

// fillList makes a long list as a series, since one bad item would spoil it.
func (d *dice) fillList(list reflect.Value) {
	length := d.length()
	list.Set(reflect.MakeSlice(list.Type(), length, length))
	item := reflect.New(list.Type().Elem()).Elem()
	d.fill(item, "")
	advance := d.series(item)
	for i := range length {
		list.Index(i).Set(item)
		if length < 4 {
			d.fill(item, "")
		} else {
			advance()
		}
	}
}

func (d *dice) fillScalar(v reflect.Value, name string) {
	seen := pick(d, d.byType[v.Type()], d.byField[name])
	wild := d.chance(d.wild)
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(d.chance(0.4))
	case v.Kind() == reflect.String:
		v.SetString(strings.Repeat(pick(d, "x", "x", "x", "é", "\x1b", "\xff"), pick(d, 0, 0, 1, 1, 70, 140, 256)))
	case d.chance(d.zero):
		v.SetZero()
	case isNumber(v) && wild:
		setNumber(v, d.boundary())
	case isNumber(v) && len(seen) > 0 && d.chance(0.7):
		setNumber(v, numberIn(pick(d, seen...))+pick[uint64](d, 0, 0, 0, 0, 1, math.MaxUint64))
	case isNumber(v):
		setNumber(v, d.Uint64N(pick[uint64](d, 3, 9, 30)))
	case !isBytes(v):
		panic("the adversary cannot make up a " + v.Type().String())
	case len(seen) > 0 && !wild:
		v.Set(pick(d, seen...))
	default:
		v.SetZero()
		binary.LittleEndian.PutUint64(v.Bytes(), pick(d, 0, 1, d.Uint64()))
	}
}

// mutate fills a few fields of a true message, or none.
func (d *dice) mutate(message reflect.Value) {
	for range pick(d, 0, 1, 1, 1, 2, 4) {
		d.changeOneField(message)
	}
}

// changeOneField chooses level by level, so that a long list does not crowd out the fields beside it.
func (d *dice) changeOneField(v reflect.Value) {
	if v.NumField() == 0 {
		return
	}
	i := d.IntN(v.NumField())
	field := v.Field(i)
	if field.Kind() == reflect.Slice && field.Len() > 0 && d.chance(0.7) {
		field = field.Index(d.IntN(field.Len()))
	}
	if field.Kind() == reflect.Pointer && !field.IsNil() && d.chance(0.7) {
		field = field.Elem()
	}
	if field.Kind() == reflect.Struct && field.Type() != intervalsType && d.chance(0.8) {
		d.changeOneField(field)
		return
	}
	d.fill(field, fieldName(v.Type(), i))
}

// series returns a step that turns a value into the next of a burst: some numbers
// advance by a stride, and keys and ids may never be the same twice.
func (d *dice) series(v reflect.Value) (advance func()) {
	var steps []func()
	moving := pick(d, 0, 0.3, 0.3, 1)
	stride := pick[uint64](d, 1, 1, 2, 3, math.MaxUint64)
	fresh := d.chance(0.6)
	walk(v, "", func(field reflect.Value, _ string) bool {
		switch {
		case isNumber(field) && field.Type().Bits() > 8 && d.chance(moving):
			steps = append(steps, func() { setNumber(field, numberIn(field)+stride) })
		case isBytes(field) && fresh:
			steps = append(steps, func() { binary.LittleEndian.PutUint64(field.Bytes(), d.Uint64()) })
		}
		return true
	})
	return func() {
		for _, step := range steps {
			step()
		}
	}
}
