package record

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"
)

// share returns a record with an entry in every list, so that a list which
// Merge or Save forgets is noticed.
func share(seed uint64) *Record {
	r := &Record{Scenario: "steady", Seed: seed, Scale: 1}
	fields := reflect.ValueOf(r).Elem()
	for i := range fields.NumField() {
		if field := fields.Field(i); field.Kind() == reflect.Slice {
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		}
	}
	for i := range 3 * blockEntries {
		r.Orders = append(r.Orders, Order{Call: Call{Sent: Time(seed) + Time(i)}})
	}
	return r
}

func TestSavedSharesMergeWithNothingLost(t *testing.T) {
	first, second := filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")
	if err := share(1).Save(first); err != nil {
		t.Fatal(err)
	}
	if err := share(2).Save(second); err != nil {
		t.Fatal(err)
	}
	merged, err := Load(first, second)
	if err != nil {
		t.Fatal(err)
	}
	got, one, two := reflect.ValueOf(*merged), reflect.ValueOf(*share(1)), reflect.ValueOf(*share(2))
	for i := range got.NumField() {
		want := one.Field(i)
		if want.Kind() == reflect.Slice {
			want = reflect.AppendSlice(want, two.Field(i))
		}
		if !reflect.DeepEqual(got.Field(i).Interface(), want.Interface()) {
			t.Errorf("%s changed", got.Type().Field(i).Name)
		}
	}
}

func TestATruncatedFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	if err := share(1).Save(path); err != nil {
		t.Fatal(err)
	}
	whole, _ := os.Stat(path)
	if err := os.Truncate(path, whole.Size()/2); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil {
		t.Error("half a record was loaded")
	}
}

func TestTheRecorderKeepsEveryOrderAcrossBlocksAndReadings(t *testing.T) {
	var recorder Recorder
	for i := range 2*blockEntries + 5 {
		recorder.AddOrder(Order{Call: Call{Sent: Time(i)}})
		if i == blockEntries+1 {
			recorder.Record()
		}
	}
	orders := recorder.Record().Orders
	if len(orders) != 2*blockEntries+5 {
		t.Fatalf("%d orders were kept", len(orders))
	}
	for i, o := range orders {
		if o.Sent != Time(i) {
			t.Fatalf("order %d is out of place", i)
		}
	}
}
