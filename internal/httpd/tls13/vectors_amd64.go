package tls13

import "golang.org/x/sys/cpu"

// settleVectors follows CIRCL's ML-KEM, whose AVX2 leaves the upper halves of the vector registers in use.
// Until they are cleared, Intel's processors run this thread's SHA-256 some twenty times slower.
func settleVectors() {
	if cpu.X86.HasAVX {
		vzeroupper()
	}
}

func vzeroupper()
