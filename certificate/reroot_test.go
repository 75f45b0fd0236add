package certificate

// Reroot gives a slice's bytes the root that their records lead to, so that a
// fuzzer can reach what lies behind the proof.
func Reroot(raw []byte) []byte {
	header, r, err := readHeader(raw)
	if err != nil {
		return raw
	}
	body := raw[len(raw)-r.Len():]
	var slice Slice
	if slice.empty(); slice.prove(header, r) == ErrBadProof {
		header.Checkpoint.Root = slice.hashes.hash(Subtree{Level: height(header.Checkpoint.Size)})
	}
	front := header.Checkpoint.append([]byte{sliceTag, version})
	return append(appendNumbers(front, header.Records.First, header.Records.Len()), body...)
}
