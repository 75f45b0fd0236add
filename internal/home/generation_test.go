package home

import "testing"

func TestAVirtualMachineTrustsNoMarkAcrossABootUnlessItsHypervisorTellsOfSnapshots(t *testing.T) {
	for _, machine := range []struct {
		virtual bool
		config  Config
		want    string
	}{
		{true, Config{MarkDir: "/mnt/mark"}, BootID},
		{true, Config{MarkDir: "/mnt/mark", GenerationFile: "/sys/vmgenid"}, "/sys/vmgenid"},
		{true, Config{}, ""}, // A mark in memory ends at a boot anyway.
		{false, Config{MarkDir: "/mnt/mark"}, ""},
	} {
		if got := (&Home{Config: machine.config}).generationFile(machine.virtual); got != machine.want {
			t.Errorf("%+v binds its mark to %q", machine, got)
		}
	}
}
