package courier

import (
	"os"
	"testing"

	"kestrelsound.coop/islandline/cargo"
	"kestrelsound.coop/islandline/internal/node/nodetest"
)

func TestCargoInAnOlderFormatIsCountedAsSuchHoweverItComes(t *testing.T) {
	t.Parallel()
	home := archipelago(t, 1, 2, Config{})[0]
	home.reopenCouriers(patient)
	read := func(name string) []byte {
		raw, err := os.ReadFile("../../cargo/testdata/v1/" + name)
		check(t, err)
		return raw
	}
	older := cargo.Delivery{TooOld: 1}
	for _, frame := range [][]byte{read("exports.cargo"), read("notices.cargo"), cargo.FrameNotice(read("statement"))} {
		unload(t, home.couriers[1], frame, older)
		var got cargo.Delivery
		arrival := home.couriers[1].newArrival(nodetest.Patience(t), byLink)
		arrival.takeFrame(frame, func(result cargo.Delivery) { got = result })
		if err := arrival.finish(); err != nil || got != older {
			t.Errorf("by link: %+v, %v", got, err)
		}
	}
}
