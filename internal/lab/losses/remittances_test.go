package losses

import (
	"testing"
)

func TestSearchOrdersSignedAfresh(t *testing.T) {
	search(t, "afresh")
}

func TestSearchRoomUnderTheCap(t *testing.T) {
	search(t, "balanced")
}
