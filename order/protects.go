package order

// Protects reports whether an order may take a right away. A region confirms one only
// once its backup follower has it, since a restore would otherwise give the right back.
//
// A recall and a [ConfineKey] are not among them. The first outlasts a restore by itself, and a gateway repeats the second.
func Protects(body Body) bool {
	switch body := body.(type) {
	case SetLimit:
		return body.Daily != 0
	case GrantLimit:
		return body.Daily != 0
	case Standing, GiveMandate:
		return true
	case Note:
		return body.Withdraws()
	}
	return OnlyProtects(body)
}

// OnlyProtects reports whether an order that [Protects] cannot be the raising of a limit,
// an allowance or a mandate. Such a one may be signed afresh if a restore has forgotten it.
func OnlyProtects(body Body) bool {
	switch body := body.(type) {
	case RevokeKey, Recover, Withdraw, EndStanding, EndMandate, Close, Suspend:
		return true
	case Freeze:
		return body.Frozen
	}
	return false
}
