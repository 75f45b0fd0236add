//go:build !amd64 || purego

package shabatch

// The build tag purego leaves the assembly out, which gains only portability. It is off since hashing was 38% of
// applying a flood before the assembly. Use it with a toolchain that cannot assemble. See journal/flood-speed.md.
var canHashTwo, canHashSixteen = false, false

const noInstructions = "shabatch: no instructions for this"

func hashTwo(sumA, sumB *[32]byte, a, b *byte, blocks int)                { panic(noInstructions) }
func hashSixteen(sums *[16]*[32]byte, padded *[16 * 128]byte, blocks int) { panic(noInstructions) }
func hashSixteenPairs(sums *[16]*[32]byte, pairs *[32]byte, prefix byte)  { panic(noInstructions) }
