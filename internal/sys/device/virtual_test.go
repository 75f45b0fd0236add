package device

import (
	"testing"
	"testing/fstest"
)

func TestAVirtualMachineIsToldFromARealOne(t *testing.T) {
	for _, machine := range []struct {
		path, text string
		virtual    bool
	}{
		{"proc/cpuinfo", "model name\t: AMD EPYC\nflags\t\t: fpu rdrand hypervisor lahf_lm\n", true},
		{"proc/cpuinfo", "model name\t: AMD EPYC\nflags\t\t: fpu rdrand svm lahf_lm\n", false},
		{"sys/hypervisor/type", "xen\n", true},
		{"sys/class/dmi/id/product_name", "KVM Virtual Machine\n", true},
		{"sys/class/dmi/id/product_name", "PowerEdge R250\n", false},
	} {
		if got := isVirtual(fstest.MapFS{machine.path: {Data: []byte(machine.text)}}); got != machine.virtual {
			t.Errorf("a machine whose %s is %q is called virtual: %t", machine.path, machine.text, got)
		}
	}
}
