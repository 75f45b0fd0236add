//go:build !amd64 || purego

package shabatch

// The build tag purego leaves the assembly out, which gains only portability. It is off since hashing was 38% of
// applying a flood before the assembly. Use it with a toolchain that cannot assemble. See journal/flood-speed.md.
const canHashTwo = false

func hashTwo(sumA, sumB *[32]byte, a, b *byte, blocks int) {
	panic("shabatch: no instructions for this")
}
