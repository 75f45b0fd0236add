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
	messageBytes = maxBlocks * sha256.BlockSize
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
	// padded has room for each message, and then for what the last one's draft may spoil.
	padded [(queueLength-1)*messageBytes + len(Draft{})]byte
	sums   [queueLength]*[sha256.Size]byte
}

func (q *queue) draft(i int) *Draft {
	at := uint(i) % queueLength * messageBytes
	return (*Draft)(q.padded[at : at+uint(len(Draft{}))])
}

// MaxDraft is the longest message that can be written where it is hashed.
const MaxDraft = messageBytes - leastPadding

// A Draft begins with a message. Its writer may spoil the rest, and so can copy whole words and blocks.
type Draft [messageBytes + sha256.BlockSize]byte

// queueFor takes no branch, since the lengths of a tree's leaves cannot be predicted.
func (b *Batch) queueFor(length int) (q *queue, blocks int) {
	more := uint(length+leastPadding-1) / sha256.BlockSize % maxBlocks
	return &b.queues[more], int(more) + 1
}

// Draft returns room for the next message, whose length is at most MaxDraft. AddDraft must follow.
func (b *Batch) Draft(length int) *Draft {
	q, _ := b.queueFor(length)
	return q.draft(q.length)
}

// AddDraft is Add for the message that has just been drafted.
func (b *Batch) AddDraft(sum *[sha256.Size]byte, length int) {
	q, blocks := b.queueFor(length)
	padded := q.draft(q.length)
	if !canHashTwo {
		*sum = sha256.Sum256(padded[:length])
		return
	}
	end := uint(length) % messageBytes
	*(*[sha256.BlockSize]byte)(padded[end : end+sha256.BlockSize]) = [sha256.BlockSize]byte{}
	padded[end] = 0x80
	binary.BigEndian.PutUint64(padded[blocks*sha256.BlockSize-8:], 8*uint64(length))
	q.sums[q.length] = sum
	if q.length++; q.length == queueLength {
		q.flush(blocks)
	}
}

// Add arranges for sum to be the hash of message once Flush has returned. The
// caller may then reuse the message.
func (b *Batch) Add(sum *[sha256.Size]byte, message []byte) {
	if len(message) > MaxDraft {
		*sum = sha256.Sum256(message)
		return
	}
	copy(b.Draft(len(message))[:], message)
	b.AddDraft(sum, len(message))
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
		hashSixteen(&q.sums, (*[queueLength * messageBytes]byte)(q.padded[:]), blocks)
		q.length = 0
	}
	for i := 0; i < q.length; i += 2 {
		j := min(i+1, q.length-1) // An odd one out is its own partner.
		hashTwo(q.sums[i], q.sums[j], &q.draft(i)[0], &q.draft(j)[0], blocks)
	}
	q.length = 0
}
