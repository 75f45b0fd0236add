package courier

import "testing"

// A courier that is closed as it starts is not yet waiting for a call, so nothing else makes Close wait for the socket.
func TestAClosedCourierHasGivenUpItsAddress(t *testing.T) {
	t.Parallel()
	island := archipelago(t, 1, 1, Config{})[0]
	for range 2000 {
		island.couriers[1].Close()
		island.openCourier(1)
	}
}
