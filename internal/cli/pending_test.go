package cli

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/office"
)

// listPending lists three pages of two exports, and fails at the last with that error, if there is one.
func listPending(t *testing.T, asJSON bool, atLast error) (printed string, err error) {
	var out strings.Builder
	s := newSession(&office.Office{Charter: chartertest.New("pending", 2).Charter}, &out)
	s.JSON = asJSON
	err = s.reportPending(func(after *client.ExportID) (client.ExportPage, error) {
		first := client.ExportID{Source: 1, Destination: 2}
		if after != nil {
			first.Index = after.Index + 1
			if !strings.Contains(out.String(), after.String()) {
				t.Errorf("export %s is still held when the next page is asked for", after)
			}
		}
		second := first
		second.Index++
		if first.Index == 4 && atLast != nil {
			return client.ExportPage{}, atLast
		}
		return client.ExportPage{Exports: []client.Export{{ID: first}, {ID: second}}, More: first.Index < 4}, nil
	})
	return out.String(), err
}

func TestPendingExportsArePrintedPageByPageAsOneList(t *testing.T) {
	text, err := listPending(t, false, nil)
	if err != nil || strings.Count(text, "\n") != 7 || strings.Count(text, "amount") != 1 {
		t.Errorf("%v\n%s", err, text)
	}
	var exports []client.Export
	text, err = listPending(t, true, nil)
	if err = errors.Join(err, json.Unmarshal([]byte(text), &exports)); err != nil || len(exports) != 6 {
		t.Errorf("%v\n%s", err, text)
	}
}

func TestAListOfPendingExportsThatBrokeOffDoesNotLookWhole(t *testing.T) {
	if text, err := listPending(t, true, client.ErrBusy); !errors.Is(err, client.ErrBusy) || json.Valid([]byte(text)) {
		t.Errorf("%v\n%s", err, text)
	}
}
