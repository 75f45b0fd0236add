package collection

import (
	"testing"

	"kestrelsound.coop/islandline/charter/chartertest"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/order"
)

func TestAPeriodThatItsMandateHasForgottenIsNotCalledDue(t *testing.T) {
	var march, april order.Period
	if march.UnmarshalText([]byte("2031-03")) != nil || april.UnmarshalText([]byte("2031-04")) != nil {
		t.Fatal("the periods were not read")
	}
	mandate := &client.Mandate{Cap: 10, Every: march.Every, Forgotten: march.End()}
	for period, want := range map[order.Period]State{march: Forgotten, april: Due} {
		file := &File{Period: period, Rows: []Row{{Amount: 10}}, network: chartertest.New("rents", 1).Charter}
		file.assess(&file.Rows[0], mandate)
		if due, collected, barred := file.Tallies(); file.Rows[0].State != want || (due.Rows == 1) != (want == Due) || collected.Rows+barred.Rows != 0 {
			t.Errorf("the row of %s is %s, and the tallies are %v, %v and %v", period, file.Rows[0].State, due, collected, barred)
		}
	}
}
