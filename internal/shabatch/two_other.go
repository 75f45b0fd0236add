//go:build !amd64 || purego

package shabatch

const canHashTwo = false

func hashTwo(sumA, sumB *[32]byte, a, b *byte, blocks int) {
	panic("shabatch: no instructions for this")
}
