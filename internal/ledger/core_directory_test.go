package ledger

import (
	"reflect"
	"testing"
	"unsafe"

	"kestrelsound.coop/islandline/charter"
)

func plainAccount(id charter.AccountID) Account {
	return Account{ID: id, Name: "Ana", Keys: []AccountKey{{Key: charter.Key{1}}}}
}

// A field that is added to Account, and not to Account.plain, fails here.
func TestTheDirectoryLosesNoFieldOfAnAccount(t *testing.T) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Account]()) {
		want := plainAccount(0)
		if field.Name != "Name" && field.Name != "Keys" && field.Name != "ID" {
			*(*byte)(unsafe.Add(unsafe.Pointer(&want), field.Offset)) = 1
		}
		var d directory
		d.add(want)
		if got := d.get(0); !reflect.DeepEqual(*got, want) {
			t.Errorf("with %s set it gives %+v, want %+v", field.Name, *got, want)
		}
	}
}

func TestAnAccountAsItWasOpenedCostsTheCollectorNothing(t *testing.T) {
	var d directory
	d.add(plainAccount(0))
	d.add(plainAccount(1))
	d.edit(1).Keys[0].Revoked = true
	allocations := testing.AllocsPerRun(10, func() {
		if !d.get(0).spends(charter.Key{1}) || d.get(1).spends(charter.Key{1}) {
			t.Error("the wrong key is revoked")
		}
	})
	if allocations > 0 || len(d.whole) != 1 {
		t.Errorf("reading made %v allocations, and %d accounts have pointers", allocations, len(d.whole))
	}
}
