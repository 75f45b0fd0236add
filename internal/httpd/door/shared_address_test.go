package door

import "testing"

// Twenty hosts each dial again as soon as they are let in, so the line is never empty.
func TestPhonesBehindOneAddressGetInThoughOtherHostsNeverPause(t *testing.T) {
	const others, phones, turns = 20, 100, 1000
	d := New[int](1)
	dial := func(host int) { d.Add(host, hostAt(host), 0, 0, 0) }
	for host := range others {
		dial(1 + host)
	}
	for range phones {
		dial(0)
	}
	let := 0
	for range turns {
		if host, _, _ := d.Next(0); host == 0 {
			let++
		} else {
			dial(host)
		}
	}
	if equalShare := turns / (others + 1); let < equalShare || let > 2*equalShare {
		t.Errorf("the address had %d turns of %d", let, turns)
	}
}
