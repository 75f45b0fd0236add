package sheet

import (
	"slices"
	"testing"
)

func isTheBakers(cell string) bool { return cell == "skerry-2-2qby" }

func TestATitleWithHyphensIsNoAddress(t *testing.T) {
	for head, isTitle := range map[string]bool{
		"End-of-year bonus,,\nAddress,Amount,Memo": true, "End-of-year bonus 2031": true, "Address,Amount,Take-home-note": true,
		"Wages-2031-May": true, "Wages-May-2031": true,
		"skerry-l-2qby": false, "skerry-3-abcd": false, "skerry-lO-abcd,5,Rope": false,
	} {
		_, rows, err := Amounts(isTheBakers).Parse([]byte(head + "\nskerry-2-2qby,50.00,Bonus"))
		if (err == nil && len(rows) == 1) != isTitle {
			t.Errorf("%q gives %v, %v", head, rows, err)
		}
	}
}

func TestAnEmptyOptionalColumnDoesNotTakeTheNextOnesCells(t *testing.T) {
	cards := Table{Required: 1, Names: isTheBakers, Columns: []Column{{Name: "address"}, {Name: "number"}, {Name: "phone"}}}
	_, rows, err := cards.Parse([]byte("skerry-2-2qby,,07700 900456"))
	if err != nil || !slices.Equal(rows[0].Cells, []string{"skerry-2-2qby", "", "07700 900456"}) {
		t.Errorf("got %v, %v", rows, err)
	}
}
