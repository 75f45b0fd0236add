package certificate

import (
	"math"
	"reflect"
	"testing"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

func TestASerialGivesADeedAnotherAnchorAndNeedsLevel3(t *testing.T) {
	first, home := Deed{Founders: make([]charter.Key, MaxKeys)}, charter.Address{Region: 1, Account: 1}
	for _, serial := range []uint32{1, math.MaxUint32} {
		deed := Deed{Founders: first.Founders, Serial: serial}
		r := wire.NewReader(appendDeed(nil, deed, nil))
		if read := readDeed(r, nil); !reflect.DeepEqual(read, deed) || r.Close() != nil {
			t.Errorf("serial %d is read as %d: %v", serial, read.Serial, r.Err())
		}
		if deed.Anchor(home) == first.Anchor(home) {
			t.Errorf("serial %d names the first purse", serial)
		}
		load, change := Export{Purse: &PurseDetails{Deed: deed}}, VisitorChange{Deed: deed}
		if load.Level() != charter.Level3 || change.Level() != charter.Level3 {
			t.Errorf("a load needs level %d, and a change level %d", load.Level(), change.Level())
		}
	}
}
