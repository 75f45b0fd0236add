package check

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/lab/drill/record"
)

// asked matches the fields that say what the drill asked, and not what it was told.
var asked = regexp.MustCompile(`^(Call|Content|Timed|Thought|Lag|Left|Owed|Till|Before|Retry|Passless|EraEnded|Pace|Final|After|NewestFirst|Limit|Arrived|Owner|Topic|At|What)$`)

// unknowable matches the changes that leave a record which an honest network could give.
var unknowable = regexp.MustCompile(strings.Join([]string{
	// The client may have made another attempt, which came first.
	`^Orders.*Replayed from false`,
	// The record has no treasury's history, nor the orders that opened the accounts.
	`^Accounts\[[34]\]\.Seq from 0 `,
	`^Pages.*Lines\[0\]\.(Order|Time) `,
	// This payer's history was not read, and a backlog's credit may or may not have come.
	`^Orders\[15\]\.Reply\.Balance .* histories false`,
}, "|"))

// A field is one number, flag or text that the network gave.
type field struct {
	path  string
	value reflect.Value
}

// fields lists every field of every answer, so that a new one cannot be left unjudged.
func (b *bank) fields() (all []field) {
	var walk func(path string, v reflect.Value)
	walk = func(path string, v reflect.Value) {
		switch v.Kind() {
		case reflect.Struct:
			for i := range v.NumField() {
				name := v.Type().Field(i).Name
				isSubject := name == "Account" && v.Type() != reflect.TypeFor[record.Account]()
				if !asked.MatchString(name) && !isSubject {
					walk(path+"."+name, v.Field(i))
				}
			}
		case reflect.Slice:
			for i := range v.Len() {
				walk(fmt.Sprintf("%s[%d]", path, i), v.Index(i))
			}
		case reflect.Array:
			walk(path, v.Index(0))
		default:
			all = append(all, field{path, v})
		}
	}
	for _, list := range []string{"Orders", "Accounts", "Pages", "Feeds", "Exports", "Knocks", "Errands", "Outcomes", "Payees", "Charters"} {
		walk(list, reflect.ValueOf(&b.Record).Elem().FieldByName(list))
	}
	return all
}

// change moves a field up or down by the least that the checker could know of, and
// reports whether there was such a value.
func (f field) change(by int64) bool {
	const day = 24 * 3600 * 1000
	v := f.value
	last, isEnum := map[reflect.Type]uint64{
		reflect.TypeFor[record.Answer](): uint64(record.NotNow), reflect.TypeFor[record.Code](): uint64(record.Surprise),
		reflect.TypeFor[record.State](): uint64(record.Refunded), reflect.TypeFor[record.LineKind](): uint64(record.RefundLine),
	}[v.Type()]
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.Kind() == reflect.String:
		v.SetString(v.String() + "0")
	case v.Type() == reflect.TypeFor[charter.Time]():
		v.SetInt(v.Int() + by*day)
	case v.CanInt():
		v.SetInt(v.Int() + by)
	case isEnum && v.Uint()+uint64(by) > last:
		return false
	default:
		v.SetUint(v.Uint() + uint64(by))
	}
	return true
}

func TestChangingAnyFieldOfAnyAnswerBreaksAPromise(t *testing.T) {
	for _, histories := range []bool{true, false} {
		for i := range story().finish(histories).fields() {
			for _, by := range []int64{+1, -1} {
				b := story().finish(histories)
				f := b.fields()[i]
				was := fmt.Sprint(f.value)
				if !f.change(by) {
					continue
				}
				change := fmt.Sprintf("%s from %s to %v, with histories %t", f.path, was, f.value, histories)
				if Check(&b.Record).OK() && !unknowable.MatchString(change) {
					t.Errorf("nothing noticed %s", change)
				}
			}
		}
	}
}
