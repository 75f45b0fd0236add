package certificate

// Reroot gives a slice's bytes the root that their records lead to, so that a
// fuzzer can reach what lies behind the proof.
func Reroot(raw []byte) []byte {
	header, r, err := readHeader(raw)
	if err != nil {
		return raw
	}
	body := raw[len(raw)-r.Len():]
	slice := Slice{raw: raw}
	if slice.prove(header, r) == ErrBadProof {
		header.Checkpoint.Root = slice.hashes.hash(Subtree{Level: height(header.Checkpoint.Size)})
	}
	front := header.Checkpoint.append([]byte{sliceTag, raw[1]})
	return append(appendNumbers(front, header.Records.First, header.Records.Len()), body...)
}
