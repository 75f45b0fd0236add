package device

import (
	"slices"
	"testing"
)

func TestSharesOfOneServerAndPartsOfOnePoolAreOneDevice(t *testing.T) {
	const mounts = `1 0 0:1 / / rw - overlay overlay rw
2 1 0:2 / /mnt/a rw shared:1 - nfs4 NAS:/one rw
3 1 0:3 / /mnt/my\040share rw - cifs //nas/two rw
4 1 0:4 / /mnt/ab rw - fuse.sshfs me@nas:three rw
5 1 0:5 / /mnt/a/z rw - zfs tank/history rw
6 1 0:6 /sub /mnt/b rw - btrfs /dev/nonesuch1 rw
`
	for dir, want := range map[string][]string{
		"/mnt/a/x": {"server nas"}, "/mnt/my share": {"server nas"}, "/mnt/ab": {"server nas"},
		"/mnt/a/z/x": {"pool tank"}, "/mnt/b": {"/dev/nonesuch1"}, "/mnt/bc": nil,
	} {
		if got := sourceOf(dir, mounts); !slices.Equal(got, want) {
			t.Errorf("%s is on %q, want %q", dir, got, want)
		}
	}
}
