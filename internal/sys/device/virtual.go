package device

import (
	"io/fs"
	"os"
	"regexp"
)

// signsOfAHypervisor are what Linux shows its guests: the processor's flag on x86, and elsewhere Xen's type or the firmware's name.
var signsOfAHypervisor = map[string]*regexp.Regexp{
	"proc/cpuinfo":                  regexp.MustCompile(`(?m)^flags\s*:.* hypervisor\b`),
	"sys/hypervisor/type":           regexp.MustCompile(`\w`),
	"sys/class/dmi/id/product_name": regexp.MustCompile(`Virtual|KVM|VMware`),
}

// IsVirtual reports whether this is a virtual machine, all of whose devices one snapshot can put back.
func IsVirtual() bool { return isVirtual(os.DirFS("/")) }

func isVirtual(root fs.FS) bool {
	for path, sign := range signsOfAHypervisor {
		if text, _ := fs.ReadFile(root, path); sign.Match(text) {
			return true
		}
	}
	return false
}
