//go:build !purego

package wire

import "github.com/klauspost/cpuid/v2"

var canPutEight = cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW, cpuid.AVX512VBMI, cpuid.AVX512VBMI2, cpuid.POPCNT)

// putEight writes one to eight numbers as varints, and returns their length. It spoils the rest of
// the room. If a number needs more than eight bytes, it returns zero.
//
//go:noescape
func putEight(room *[eightBytes]byte, numbers *uint64, count int) (length int)
