//go:build !purego

package shabatch

//lint:file-ignore U1000 The assembly reads the constants.

import "github.com/klauspost/cpuid/v2"

var canHashSixteen = canHashTwo && cpuid.CPU.Supports(cpuid.AVX512F, cpuid.AVX512BW)

// hashSixteen hashes sixteen padded messages of the same number of blocks.
//
//go:noescape
func hashSixteen(sums *[16]*[32]byte, padded *[16 * 128]byte, blocks int)

// hashSixteenPairs hashes sixteen pairs of hashes, which lie together from the first on, each behind a prefix.
//
//go:noescape
func hashSixteenPairs(sums *[16]*[32]byte, pairs *[32]byte, prefix byte)

// The initial hash of FIPS 180-4, from a to h.
var initialWords = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
