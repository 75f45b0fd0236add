package sheet

import (
	"fmt"
	"strings"
	"testing"
)

func TestBothKindsOfTableMakeTheSameChecks(t *testing.T) {
	table := Amounts(isTheBakers)
	for row, want := range map[string]string{
		"skerry-2-2qby,1,250.00":                "may be one amount",
		"skerry-2-2qby,#REF!,250.00":            "spreadsheet's error",
		"skerry-2-2qby,Rope,250.00,Tar":         "one cell too many",
		"skerry-2-2qby,Rope,":                   "has no amount",
		"'skerry-2-2qby,\u200f,\u202a250\u202c": `["skerry-2-2qby" "250" ""]`,
	} {
		file := []byte("address,memo,amount\n" + row)
		_, rows, err := table.Parse(file)
		parsed := fmt.Sprint(err)
		if err == nil {
			parsed = fmt.Sprintf("%q", rows[0].Cells)
		}
		var headed string
		_, err = table.ReadHeaded(file, func(row Row, fault error) {
			if headed = fmt.Sprintf("%q", row.Cells); fault != nil {
				headed = fmt.Sprintf("line %d: %v", row.Line, fault)
			}
		})
		if err != nil || parsed != headed || !strings.Contains(parsed, want) {
			t.Errorf("%+q gives %s, and under a needed header %s, %v", row, parsed, headed, err)
		}
	}
}

func TestAFileKeepsNoMoreCellsThanItsSizeAllows(t *testing.T) {
	wide := strings.Repeat(",", 16381)
	records, err := splitRecords("1,Ann,12.00"+wide+"\n", ',', noComments, 10)
	if err != nil || cap(records[0].Cells) > 4 {
		t.Errorf("a row of 3 filled cells keeps %d: %v", cap(records[0].Cells), err)
	}
	for file, want := range map[string]string{
		strings.Repeat("1\n", mostRows+1):                     "line 1048577: a file of this size may have",
		strings.Repeat(wide+"1\n", 600):                       "line 513: a file of this size may have",
		"1\n" + strings.Repeat(",", mostRowBytes+1<<16) + "1": "does not end within 2 MiB",
	} {
		if _, err := splitRecords(file, ',', noComments, 2*mostRows); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.20q gives %v", file, err)
		}
	}
}

func TestAnAddressInARegionNamedLikeAMonthIsNoDate(t *testing.T) {
	for text, isMarked := range map[string]bool{"marwick-17-3025": false, "novar-2-1e55": false, "March 3": true, "3-Sept": true, "1 jun": true} {
		if got := TextCell(text); (got != text) != isMarked {
			t.Errorf("%q is written %q", text, got)
		}
	}
}
