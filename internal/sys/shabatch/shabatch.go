// Package shabatch computes the SHA-256 hashes of many short messages.
//
// A processor's SHA instructions spend most of their time waiting for their own
// last result, and crypto/sha256 spends as long again preparing for a message
// that might be long. A Merkle tree's messages are short and independent, so
// this package hashes two at once, or with AVX-512 sixteen. Where it can do
// neither, it uses crypto/sha256.
package shabatch

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// Padding is a 1 bit, zeros, and the length in eight bytes.
	leastPadding = 1 + 8
	maxBlocks    = 2
	// Messages wait in a queue, so that the processor has finished writing each
	// before it must read it back.
	queueLength = 16
)

// A Batch is messages whose hashes are due. The zero value is empty.
type Batch struct {
	queues [maxBlocks]queue // by the number of blocks in a message, less one
}

type queue struct {
	length int
	padded [queueLength][maxBlocks * sha256.BlockSize]byte
	sums   [queueLength]*[sha256.Size]byte
}

// Draft returns room for two blocks, empty, for the next message, which Add then need not copy if it is short.
// The buffer lasts until that call.
func (b *Batch) Draft() []byte {
	q := &b.queues[0]
	return q.padded[q.length][:0]
}

// Add arranges for sum to be the hash of message once Flush has returned. The
// caller may then reuse the message.
func (b *Batch) Add(sum *[sha256.Size]byte, message []byte) {
	blocks := (len(message) + leastPadding + sha256.BlockSize - 1) / sha256.BlockSize
	if !canHashTwo || blocks > maxBlocks {
		*sum = sha256.Sum256(message)
		return
	}
	q := &b.queues[blocks-1]
	padded := &q.padded[q.length]
	if len(message) > 0 && &message[0] != &padded[0] {
		copy(padded[:], message)
	}
	if tail := padded[len(message):]; blocks == 1 {
		*(*[sha256.BlockSize]byte)(tail) = [sha256.BlockSize]byte{} // A fixed length needs no call.
	} else {
		clear(tail)
	}
	padded[len(message)] = 0x80
	binary.BigEndian.PutUint64(padded[blocks*sha256.BlockSize-8:], 8*uint64(len(message)))
	q.sums[q.length] = sum
	if q.length++; q.length == queueLength {
		q.flush(blocks)
	}
}

// Flush computes every hash that is still due.
func (b *Batch) Flush() {
	for i := range b.queues {
		b.queues[i].flush(i + 1)
	}
}

// Pairs sets each sum to the hash of a prefix and the next two of some hashes. It flushes the batch.
func Pairs[Hash ~[sha256.Size]byte](b *Batch, sums []Hash, prefix byte, hashes []Hash) {
	b.Flush()
	hashes = hashes[:2*len(sums)]
	for ; canHashSixteen && len(sums) >= queueLength; sums, hashes = sums[queueLength:], hashes[2*queueLength:] {
		var into [queueLength]*[sha256.Size]byte
		for i := range into {
			into[i] = bytesOf(&sums[i])
		}
		hashSixteenPairs(&into, bytesOf(&hashes[0]), prefix)
	}
	message := [1 + 2*sha256.Size]byte{prefix}
	for i := range sums {
		copy(message[1:], hashes[2*i][:])
		copy(message[1+sha256.Size:], hashes[2*i+1][:])
		b.Add(bytesOf(&sums[i]), message[:])
	}
	b.Flush()
}

func bytesOf[Hash ~[sha256.Size]byte](h *Hash) *[sha256.Size]byte {
	return (*[sha256.Size]byte)((*h)[:])
}

func (q *queue) flush(blocks int) {
	if canHashSixteen && q.length == queueLength {
		hashSixteen(&q.sums, &q.padded, blocks)
		q.length = 0
	}
	for i := 0; i < q.length; i += 2 {
		j := min(i+1, q.length-1) // An odd one out is its own partner.
		hashTwo(q.sums[i], q.sums[j], &q.padded[i][0], &q.padded[j][0], blocks)
	}
	q.length = 0
}
