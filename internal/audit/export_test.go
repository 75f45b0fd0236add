package audit

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/ledger"
)

// KeepHashes makes the search for repeated ids take several passes over a short history.
func KeepHashes(t *testing.T, most int) {
	usual := mostHashes
	mostHashes = most
	t.Cleanup(func() { mostHashes = usual })
}

// LostInABookmark reads a history up to a cut, and names the first thing that the audit
// then knows and would not know from a bookmark.
func LostInABookmark(founding *charter.Charter, books Books, before []ledger.Event) (lost string) {
	lookAhead := func() *deep {
		d := newDeep(founding, books)
		d.readAccounts()
		d.readBriefings()
		return d
	}
	ctx, live, restored := context.Background(), lookAhead(), lookAhead()
	live.readArchive(ctx)
	live.history = func(yield func(ledger.Event) bool) {
		for _, event := range before {
			yield(event)
		}
		if err := restored.restore(ctx, live.save()); err != nil {
			lost = err.Error()
			return
		}
		lost = firstDifference(reflect.ValueOf(live), reflect.ValueOf(restored), "", map[uintptr]bool{})
	}
	live.replay(ctx)
	return lost
}

// unsaved are the fields that are the books themselves, caches, or the results of one run.
var unsaved = strings.Fields(`.books .view .history .charters .ids .findings .report.Postings .report.Orders .report.Slices
	.archive.verifier .archive.slice .archive.number .arrivals .heard.purse .heard.place .last.Home .believed.Home`)

func firstDifference(a, b reflect.Value, path string, seen map[uintptr]bool) (where string) {
	compare := func(a, b reflect.Value, step string) {
		where = cmp.Or(where, firstDifference(a, b, path+step, seen))
	}
	switch kind := a.Kind(); {
	case !b.IsValid(), kind == reflect.Pointer && a.IsNil() != b.IsNil(), (kind == reflect.Slice || kind == reflect.Map) && a.Len() != b.Len():
		return path
	case kind == reflect.Pointer:
		if !a.IsNil() && !seen[a.Pointer()] {
			seen[a.Pointer()] = true
			compare(a.Elem(), b.Elem(), "")
		}
	case kind == reflect.Struct:
		for i := range a.NumField() {
			field := "." + a.Type().Field(i).Name
			if !slices.ContainsFunc(unsaved, func(name string) bool { return strings.HasSuffix(path+field, name) }) {
				compare(a.Field(i), b.Field(i), field)
			}
		}
	case kind == reflect.Slice:
		for i := range a.Len() {
			compare(a.Index(i), b.Index(i), "")
		}
	case kind == reflect.Map:
		for _, key := range a.MapKeys() {
			compare(a.MapIndex(key), b.MapIndex(key), "")
		}
	case !a.Equal(b):
		return path
	}
	return where
}
