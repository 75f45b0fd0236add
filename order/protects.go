package order

// Protects reports whether an order shuts a thief out: a revocation, a freeze or a recovery.
// A region confirms one only once its backup follower has it, since a restore would otherwise let him back in.
func Protects(body Body) bool {
	switch body := body.(type) {
	case RevokeKey, Recover:
		return true
	case Freeze:
		return body.Frozen
	}
	return false
}
