package order

import (
	"encoding/binary"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/wire"
)

// Open opens an account for each key, with consecutive numbers. A registrar signs.
type Open struct{ Members []Member }

// A Member is an account's first key, and the name shown to those who pay it.
type Member struct {
	Key  charter.Key
	Name string
}

func (Open) Kind() Kind { return KindOpen }

func (o Open) append(to []byte) []byte {
	return appendList(to, o.Members, func(to []byte, member Member) []byte {
		return wire.AppendBytes(append(to, member.Key[:]...), member.Name)
	})
}

func readOpen(r *wire.Reader) Body {
	return Open{readList(r, func(r *wire.Reader) Member { return Member{readKey(r), readText(r)} })}
}

// Invite lets whoever holds an invitation's secret open one account under a
// name. A registrar signs.
type Invite struct {
	Invitation charter.Key
	Name       string
	// Days is how long it lasts, by the region's clock. Zero is for ever.
	Days uint16
}

func (Invite) Kind() Kind { return KindInvite }

func (i Invite) append(to []byte) []byte {
	return binary.BigEndian.AppendUint16(wire.AppendBytes(append(to, i.Invitation[:]...), i.Name), i.Days)
}

func readInvite(r *wire.Reader) Body {
	return Invite{Invitation: readKey(r), Name: readText(r), Days: r.Uint16()}
}

// Withdraw ends an invitation that has not been used. A registrar signs.
type Withdraw struct{ Invitation charter.Key }

func (Withdraw) Kind() Kind                { return KindWithdraw }
func (w Withdraw) append(to []byte) []byte { return append(to, w.Invitation[:]...) }
func readWithdraw(r *wire.Reader) Body     { return Withdraw{readKey(r)} }

// Enrol uses up an invitation to open an account. The invitation's secret signs,
// and the order's id must be its [EnrolID].
type Enrol struct{ Key charter.Key }

// EnrolID is the only id under which an invitation may sign. So it works once,
// and can use up none of the treasury's other ids.
func EnrolID(invitation charter.Key) ID { return ID(invitation[:]) }

func (Enrol) Kind() Kind                { return KindEnrol }
func (e Enrol) append(to []byte) []byte { return append(to, e.Key[:]...) }
func readEnrol(r *wire.Reader) Body     { return Enrol{readKey(r)} }

// AddKey lets another device use the account, or only read it.
type AddKey struct {
	Key      charter.Key
	ReadOnly bool
	// Confined gives it only the rights that a [ConfineKey] would leave. It counts for nothing beside ReadOnly.
	Confined bool
}

// The rights of an added key.
const (
	allRights = iota
	readingRights
	confinedRights
)

func (a AddKey) rights() byte {
	switch {
	case a.ReadOnly:
		return readingRights
	case a.Confined:
		return confinedRights
	}
	return allRights
}

// Level returns the lowest level whose programs can read the order.
func (a AddKey) Level() charter.Level {
	if a.rights() == confinedRights {
		return charter.GateKeysGivenConfined
	}
	return charter.Level1
}

func (AddKey) Kind() Kind                { return KindAddKey }
func (a AddKey) append(to []byte) []byte { return append(append(to, a.Key[:]...), a.rights()) }

func readAddKey(r *wire.Reader) Body {
	key, rights := readKey(r), r.Byte()
	if rights > confinedRights {
		r.Fail("no key has the rights %d", rights)
	}
	return AddKey{Key: key, ReadOnly: rights == readingRights, Confined: rights == confinedRights}
}

// RevokeKey ends a key's rights for good.
type RevokeKey struct{ Key charter.Key }

func (RevokeKey) Kind() Kind                { return KindRevokeKey }
func (k RevokeKey) append(to []byte) []byte { return append(to, k.Key[:]...) }
func readRevokeKey(r *wire.Reader) Body     { return RevokeKey{readKey(r)} }

// RecoveryQuorum is how many registrars must agree to replace a member's keys, or to raise a budget.
const RecoveryQuorum = 2

// NeedsSeveralRegistrars reports whether an order takes [RecoveryQuorum] of them.
func NeedsSeveralRegistrars(body Body) bool {
	if set, ok := body.(SetBudget); ok {
		return set.Times > 1
	}
	return body.Kind() == KindRecover
}

// FromEitherOffice reports whether a registrar and a treasurer may give an order alike.
func FromEitherOffice(body Body) bool {
	return body.Kind() == KindLetters || body.Kind() == KindSuspend
}

// Recover replaces all of an account's keys with one. Two registrars sign.
type Recover struct {
	Account charter.AccountID
	Key     charter.Key
	// Replaces is the digest of the account's last recovery, or zero if it has had none. See [Subject].
	Replaces ID
}

func (Recover) Kind() Kind { return KindRecover }

func (c Recover) append(to []byte) []byte {
	return append(append(appendAccount(to, c.Account), c.Key[:]...), c.Replaces[:]...)
}

func readRecover(r *wire.Reader) Body {
	return Recover{Account: readAccount(r), Key: readKey(r), Replaces: readID(r)}
}

// Freeze stops an account from spending, or lets it again. A registrar signs.
type Freeze struct {
	Account charter.AccountID
	Frozen  bool
	// Replaces is, for a thaw, the digest of the account's last freeze. See [Subject]. A freeze
	// leaves this zero.
	Replaces ID
}

func (Freeze) Kind() Kind { return KindFreeze }

func (f Freeze) append(to []byte) []byte {
	return append(wire.AppendBool(appendAccount(to, f.Account), f.Frozen), f.Replaces[:]...)
}

func readFreeze(r *wire.Reader) Body {
	return Freeze{Account: readAccount(r), Frozen: r.Bool(), Replaces: readID(r)}
}

// Close stops an account from being paid, for good. A registrar signs.
type Close struct{ Account charter.AccountID }

func (Close) Kind() Kind                { return KindClose }
func (c Close) append(to []byte) []byte { return appendAccount(to, c.Account) }
func readClose(r *wire.Reader) Body     { return Close{readAccount(r)} }

// MaxBudget bounds how many standard budgets one account may be given.
const MaxBudget = 1000

// SetBudget gives an account so many times the standard budget for what it writes
// and sends abroad. It cannot go below the standard. Two registrars sign, or one to put it back.
type SetBudget struct {
	Account charter.AccountID
	Times   uint16
}

func (SetBudget) Kind() Kind { return KindSetBudget }

func (s SetBudget) append(to []byte) []byte {
	return binary.BigEndian.AppendUint16(appendAccount(to, s.Account), s.Times)
}

func readSetBudget(r *wire.Reader) Body {
	set := SetBudget{Account: readAccount(r), Times: r.Uint16()}
	if set.Times < 1 || set.Times > MaxBudget {
		r.Fail("a budget is from 1 to %d times the standard", MaxBudget)
	}
	return set
}
