package losses

import "testing"

func TestSearchOrdersFromSeveralDesks(t *testing.T) { search(t, "desks") }
