//go:build !amd64 || purego

package wire

var canPutEight = false

func putEight(room *[eightBytes]byte, numbers *uint64, count int) (length int) {
	panic("wire: no instructions for this")
}
