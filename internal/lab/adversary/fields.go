package adversary

import "reflect"

// mostWalked bounds the items of one list that are looked at or changed.
const mostWalked = 16

// walk visits a value and then, if visit says so, its exported fields or its items.
// A field is named as "certificate.Export.Amount"; anything else has no name. It
// passes over interfaces, whose contents cannot be changed in place.
func walk(v reflect.Value, name string, visit func(v reflect.Value, name string) (inside bool)) {
	if v.Kind() == reflect.Interface || !visit(v, name) || isBytes(v) {
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				walk(v.Field(i), fieldName(v.Type(), i), visit)
			}
		}
	case reflect.Pointer:
		if !v.IsNil() {
			walk(v.Elem(), "", visit)
		}
	case reflect.Slice, reflect.Array:
		for i := range min(v.Len(), mostWalked) {
			walk(v.Index(i), "", visit)
		}
	}
}

func fieldName(of reflect.Type, i int) string { return of.String() + "." + of.Field(i).Name }

// copyOf returns a copy that can be changed without harm to the original.
func copyOf(original any) reflect.Value {
	v := reflect.New(reflect.TypeOf(original)).Elem()
	v.Set(reflect.ValueOf(original))
	walk(v, "", func(field reflect.Value, _ string) bool {
		if field.Kind() == reflect.Slice {
			field.Set(reflect.AppendSlice(reflect.Zero(field.Type()), field))
		}
		if field.Kind() == reflect.Pointer && !field.IsNil() {
			field.Set(copyOf(field.Elem().Interface()).Addr())
			return false
		}
		return true
	})
	return v
}

// at returns what a pointer points to, ready to be changed.
func at(pointer any) reflect.Value { return reflect.ValueOf(pointer).Elem() }

func isNumber(v reflect.Value) bool { return v.CanInt() || v.CanUint() }

// isBytes reports whether a value is a key, a hash or an id.
func isBytes(v reflect.Value) bool {
	return v.Kind() == reflect.Array && v.Type().Elem().Kind() == reflect.Uint8
}

func numberIn(v reflect.Value) uint64 {
	if v.CanInt() {
		return uint64(v.Int())
	}
	return v.Uint()
}

// setNumber keeps as many of the low bits as fit.
func setNumber(v reflect.Value, n uint64) {
	if v.CanInt() {
		v.SetInt(int64(n))
	} else {
		v.SetUint(n)
	}
}
